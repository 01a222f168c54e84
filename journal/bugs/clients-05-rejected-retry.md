# clients-05: a web order executes after its retry was rejected

State: fixed.

Found by an independent model tester.

**How it showed.** A fill-or-kill order waited in a paused gateway. Its retry at another gateway was rejected, and a query said that it did not
exist. Then the gateway resumed, and the first attempt filled.

**Cause.** The attempts of a web order use different sessions, and only their client order id links them. A rejection left no record of it.

**Fix.** Under rules version 4 the engine keeps a rejected web order among the closed ones for 10 minutes, with a hash of its terms and its code. An order with that
id and those terms gets the same code. A return to version 3 forgets these records.

**Rejected.** Nothing in a gateway can fix it: the paused one cannot know of the retry, and the other cannot tell a retry from a first attempt. Reserving the id
for all terms would break programs that correct a price and send the order again.

**Wrong guess.** The hash first had 64 bits. It shares the field of the notional, whose top byte a prefetch clears, so the index lost the record. The differential test showed it.

**Cost.** One more index lookup for each web order, and 128 bytes for each rejection; not measured. An order whose rejection
cannot be kept is refused (clients-05-rejection-limit). A program that repeats a rejected order unchanged, for example after a deposit, needs a new id. An exchange has the
fix once it runs rules version 4.

**Tests.** `KnownOrderScenarioTest.everyAttemptOfARejectedWebOrderGetsItsRejectionForTenMinutes`, and the three after it.
