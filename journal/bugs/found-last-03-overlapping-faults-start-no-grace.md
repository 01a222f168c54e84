# found-last-03: two faults that barely overlap start no grace period

State: open.

**Found by** an independent model tester.

**Symptom.** A majority is paused for 4 s, and the only gateway for 4 s from 100 ms before their return. No grace period follows the outage of 8 s, and a solvent account is liquidated
at once: 3 of 4 runs, and 2 of 7 in the opposite order.

**Cause,** from reading. A gateway's silence shows only after 700 ms, so the first batches after the majority's return count as service. In the opposite order, an idle leader counts as progressing.

No fix has been tried yet.

**Test.** `ShardLossTest.outageContinuesIfTheShardFallsSilentJustBeforeTheLogAdvances` is the expected failure, for the first order.
