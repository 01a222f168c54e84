# kb05: a reused client order id is taken for a retry, and a late retry for a new order

State: fixed.

The reply to a retry now has `isRetry`. For orders a finite retention is inherent, and the guarantees state it. The ids of withdrawals and transfers are [permanent](r6-k11-late-retry-moves-cash-again.md).

This was a documented limit, and an independent model tester showed both halves on real processes.

**How it shows.** A new order with the id and all terms of a known one gets that order as a success. A retry that comes more than 10 minutes
after its order closed executes again.

**Failed attempt.** A request for an order that the account had cancelled became error -4116, for a program that places its quotes again under
the same ids. That broke the documented retry: the audit repeats a request after its cancel and must get the original order, and it reported
dozens of violations in each run. The change was undone.

**Why no fix exists.** A client signs a retry anew, because a signature is valid for 5 s. Take two runs with the same requests at the same
times. In one, the first reply is lost after it left the gateway, and the second request is a retry. In the other it arrives, and the second request is a new
order. The exchange sees the same in both, so it answers both alike, and one of them gets a duplicate or no order. The only answer that is
true in both is an error that names the first order. That would break every program that retries as the manual says, to protect those that reuse ids against it.

The 10 minutes cannot be unbounded either. An id is any 36 characters, so rejecting every id ever used takes memory that grows without limit, 128 bytes an
order. The archive has the ids, but a lookup there would stop trading whenever no archive is current. Any finite time leaves the same case at its end.
The binary protocol has neither fault, because its requests are numbered.

**Test.** `CallEffectTest.returnsTheOriginalAsARetryOnlyForEqualTerms`.
`KnownOrderScenarioTest.orderOfTheWebApiIsKnownForTenMinutes` shows the end of the retention.
