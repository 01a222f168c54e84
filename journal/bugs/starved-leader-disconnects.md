# starved-leader-disconnects: clients are disconnected while operators wait long for a CPU

State: open. The part that a stall of all disks added is fixed.

**Runs.** The five stalls of `disk-stall.toml` were simulated for 27 seeds, on operators with mean CPU waits of 70 to 150 ms.

| Build | Seeds in which a stall caused `NO_MAJORITY` | Disconnects during the stalls |
| --- | --- | --- |
| Before | 5 | 105 |
| After | 0 | 35 |

**Cause of the fixed part.** A gateway blames its own disk for a late sync unless the leader reports a stalled log. A starved leader
reports that late, so the gateway refused with `NO_MAJORITY` after 400 ms and closed its links after 800 ms.

**Fix.** `SyncMonitor` subtracts the silence that the leader's recent delays explain, as the other timeouts do. It is 0 for a punctual leader.

**What remains.** The waits are exponential, so the leader is at times silent for longer than its history explains. A gateway cannot tell that from a cut:
its sessions try another gateway, and a login that is abandoned there can still execute and end the first connection. This needs no disk stall. One seed of 27 also had
a `NO_MAJORITY` in its first 10 s, before any stall. The SDK logs in again, and no check found a lost or repeated request.

**Tests.** `DiskStallTest.gatewaysDoNotBlameTheirDisksForALateReportOfTheStall` failed without the fix. `nobodyIsDisconnectedWhileOperatorsWaitForACpu` is the expected failure.
