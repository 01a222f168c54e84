# Leads about the gateway

The leads that were bugs have their own files: [an idle session without `CutOff`](bugs/lead-idle-session-gets-no-cut-off.md) and [a clock step during a brief absence](bugs/lead-clock-step-cancels-absent-session.md).

**The 5 s timer of a silent gateway restarts at each change of leader.** Fixed earlier by [new-core-03](bugs/new-core-03-leader-change-cancels-grace.md). A leader still waits 2 s after its election, so leaders that each
last less than that log no loss.

**A gateway closed a client's connection after a 12 s pause of a majority.** Not reproduced; the one observation has no log. Two known causes fit. A gateway closes a subscriber's connection after 10 s without a current feed, as the
protocol says. And the SDK could omit heartbeats, which [new-sdk-08](bugs/new-sdk-08-empty-flush-suppresses-heartbeats.md) fixed.

**Each gateway start subscribes to `FILLS` from position 1.** The gap that this sent to other subscribers was fixed earlier by [new-clients-04](bugs/new-clients-04-gateway-start-sends-gap.md). The subscription is no bug: the
tickers want every fill that the operator holds, and a gap starts their backfill from the archive.

**An archive's reply is not in the gateway's watermark.** Fixed with [kb02](bugs/kb02-old-disk-trusted-after-timeout.md) (`ReleaseGateTest.holdsAnArchivesReplyUntilASyncCoversItsPosition`).

**An abandoned login at a slow gateway keeps the session connected.** Not reproduced. By the code, the gateway needs three round trips to learn that the login executed and to log its disconnect, so a slow disk
delays cancel-on-disconnect by that time. If the disk stalls, the leader ends the session after 5 s, as for [any silent gateway](bugs/x6-silent-gateway.md).

**The quotas of connections and streams were never tried on real processes.** No bug in one run with `max_connections = 200`, `max_streams = 40` and a limit of 2,048 open files:

| Held by others | Then served |
| --- | --- |
| 260 idle web connections from one address, of which 60 were refused | 10 of 10 calls |
| 260 from as many addresses | 10 of 10 calls |
| 700 idle binary connections from one address, or from 700; 252 were closed each time | 10 of 10 logins, both times |
| 50 streams from one address, of which 10 were refused | 5 of 5 subscriptions |

**kb28.** Fixed earlier, as the second and third rows confirm: [holding connections](bugs/kb28-many-addresses-take-all-connections.md) locks nobody out. A flood of handshakes from many addresses was not tried. No server can tell those
from real clients, so the manual keeps that limit.
