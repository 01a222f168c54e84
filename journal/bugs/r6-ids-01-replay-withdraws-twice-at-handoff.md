# A replayed withdrawal without an id debits twice across a handoff

State: fixed.

A model tester showed it on real processes, in both directions between rules versions 5 and 6. The fix of [late retries](r6-k11-late-retry-moves-cash-again.md) caused it.

**Cause.** Gateways derived the id `X` from the signature under rules version 5, and `tmp-X` under version 6. A gateway of an earlier release always derives `X`.

**Fix.** Under rules version 6 the gateway sends `tmp X`, with a space. The engine stores it for 10 minutes with the key and request hash of `X`.
Version 5 rejects a space and stores nothing, so a gateway that has not yet learned of a return sends the command again with `X`.

**Rejected.** Treating `tmp-X` as `X` under version 6 leaves a gap: for up to 5 s after a return a gateway still sends `tmp-X`, which version 5 executes as a new id. It would also merge a user's ids `a` and `tmp-a`.

**Cost.** In those 5 s such a call takes a second round trip, and a later call of its connection can overtake it. A plain `X` that executes under version 6 is permanent, and counts towards the account's 100,000 ids.

**Tests.** `TransferOutcomeTest.bothFormsOfADerivedIdHaveOneOutcomeAcrossHandoffs` and `TransferReplayTest.replaysAWithdrawalWithThePlainIdBeforeItLearnsOfTheReturn`.
