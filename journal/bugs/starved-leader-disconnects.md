# starved-leader-disconnects: clients are disconnected while operators wait long for a CPU

State: fixed, except for a first long pause, which [cannot be told from a cut](record-03-unanswered-login-takes-session.md).

**Runs.** The five stalls of `disk-stall.toml` were simulated for 27 seeds, on operators with mean CPU waits of 70 to 150 ms.

| Build | Seeds in which a stall caused `NO_MAJORITY` | Disconnects during the stalls |
| --- | --- | --- |
| Before | 5 | 105 |
| After | 0 | 35 |

**Cause of the fixed part.** A gateway blames its own disk for a late sync unless the leader reports a stalled log. A starved leader
reports that late, so the gateway refused with `NO_MAJORITY` after 400 ms and closed its links after 800 ms.

**Fix.** `SyncMonitor` subtracts the silence that the leader's recent delays explain, as the other timeouts do. It is 0 for a punctual leader.

**Second cause.** The waits are exponential, so the leader is at times silent for longer than its history explains. A gateway cannot tell that from a cut:
its sessions try another gateway, and a login that is abandoned there can still execute and end the first connection. This needs no disk stall. One seed of 27 also had
a `NO_MAJORITY` in its first 10 s, before any stall. The SDK logs in again, and no check found a lost or repeated request.

**Second fix.** A gateway waits for the reply to a login that it has sent for eight times the silence that the leader's recent delays explain, up to `login_timeout_ms`. In six seeds of 120 s with mean waits of 150 ms,
the traders' disconnects fell from 119 to 5. Those five were reported while the session's own login at another gateway was in flight. One seed still had a `NO_MAJORITY`:
a gateway must answer a first pause of 800 ms as it answers a [lost majority](kb18-false-no-majority.md).

**Failed attempt.** Never abandoning such a login had the same effect, but left it without an answer for 10 s at a gateway that is cut off.

**Cost.** If a gateway is cut off from a leader that was late shortly before, a login in flight waits up to 10 s instead of 800 ms, or until the client's timeout.

**Tests.** `DiskStallTest.gatewaysDoNotBlameTheirDisksForALateReportOfTheStall` and `nobodyIsDisconnectedWhileOperatorsWaitForACpu` each failed without their fix.
