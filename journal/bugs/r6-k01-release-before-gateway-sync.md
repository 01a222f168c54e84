# r6-k01: results leave before the gateway's sync

State: fixed.

**Found by** a model tester, on real processes. It was the stated limit of the [early release](../release-rule.md) of 9953d830.

**How it showed.** A gateway's syncs stalled, and two operators' disks were copied. Further orders were acknowledged in the next 100 ms. All servers lost power, the two copies
were put back, and the third operator stayed down. The exchange resumed without those orders. Release b9a7f895 had detected this.

**Cause.** `ReleaseWindow` let an entry that every operator had synced leave up to 100 ms ahead of the synced watermark.

**Fix.** A result, event or read leaves only once the synced watermark covers it. Recovery after a power loss with one operator missing stays automatic.
The early release remains as the setting `release_before_sync`, which is off. A shard states it in its hello, and the leader waits for the slowest operator's disk only while such a shard is connected.
One in eight simulator seeds runs with it.

**A second fault.** With the new timing, `DiskStallTest.gatewaysDoNotBlameTheirDisksForALateReportOfTheStall` counted a disconnect. A session had logged in at another gateway, and a request
crossed the old gateway's close. The reset discarded the `SUPERSEDED` notice. The SDK now treats any close of the old link during its own login like that notice, and reports a disconnect if the login fails. The test is unchanged.

**Cost.** A second sync in series on the order path. The [earlier comparison](../release-rule.md#result) of the two rules had a p50 of about 1.6 ms against 0.8 ms on one shared disk.
Together with [the logged hashes](r6-k17-unchecked-replay-tail.md), it raised the [reference p99](../where-the-time-goes.md) from 1.79 to 4.70 ms.

The reproduction waits for an acknowledgment during the stall, which no longer comes. A copy applies the same faults after its last attempt, and checks the last acknowledged order.

**Tests.** `WatermarkRollbackTest.losesNothingInAPowerLossWithCopiesFromAfterTheLastSync`. The setting was later [deleted](../release-rule.md#the-deletion).
