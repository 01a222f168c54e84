# One account's stops delay another's stop-loss until its liquidation

State: fixed.

A model tester showed it on real processes. With 1,000 of cash, an account kept 49,152 stops deferred. Another account's stop was not retried for 429 batches although it had a bid, and the account was liquidated.
The tester suspected the same of stops that are due for the first time. The new test confirms that.

## Cause

All retries shared one queue, and got only the budget that the due stops left. The risk scan runs in every batch, and a liquidation voids the stops that still wait.

## Fix

Under rules version 6:

- The scan tries an account's reached stops on the reducing side before it begins a liquidation, deferred or not.
- Retries have a budget of their own, and the holders take turns. `RetryQueues` is an index of the deferred orders, which a restore rebuilds. The cursor is in the snapshot.

**Rejected.** Postponing the retries of an account with many deferred stops needs no state, but makes an honest account wait hundreds of price reports after an outage.
Repeating the visit for as long as a stop trades would let an account hold the scan with fills of one lot.

## Cost

A slice of triggers can be twice as long. The scan tries at most 256 stops of an account, so an account's own unfillable stops can still hide a later one.
A stop that fires before a liquidation goes ahead of the other due stops. Otherwise the due stops of one market keep their order by price, so each 32 ahead still delay a first firing by one batch.

## Tests

`StopFairnessTest.retryDoesNotWaitForTheStopsOfAnotherAccount` and the seeded `noAccountIsLiquidatedWhileItsStopCanTrade` failed before the fix.
