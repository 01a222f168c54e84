# found-last-03: two faults that barely overlap start no grace period

State: fixed.

**Found by** an independent model tester.

**Symptom.** A majority is paused for 4 s, and the only gateway for 4 s from 100 ms before their return. No grace period follows the outage of 8 s, and a solvent account is liquidated
at once: 3 of 4 runs, and 2 of 7 in the opposite order.

**Cause.** An outage ended when no fault showed, but a fault takes 700 ms to show. So the first batches after the majority's return counted as service. In the opposite order,
an idle leader counted as progressing.

**Fix.** An outage ends only on evidence. When no fault shows any more, the leader appends a batch. The outage ends at a later check that has heard a gateway, once that batch is
verified. A new leader starts in an outage, because it does not know how the previous one ended.

**Rejected.** Ending an outage only after 700 ms without a fault would count outages of 4.3 s as 5 s, and join two that had half a second of service between them.

**Cost.** An outage is counted one commit and up to 100 ms longer than it was. Two more batches follow each outage and each election.

**Tests.** `ShardLossTest.outageContinuesIfTheShardFallsSilentJustBeforeTheLogAdvances`, and the four after it.
