# stall-reconnect-storm: refusals and a late answer when most clients reconnect at once

State: open.

Seen in one full-size bench run of 4cf8e2c, with every server up: 5% of the requests were refused, one answer took 12 s, and reads then had a p99 of 28 s. The run reported no violation.

**Attempt.** `storm.toml` ran once at 15% of its sessions, so that about 4,800 reconnected within 1.5 s, with 3,000 requests and 4,400 reads a second, on a shared machine with a load average of over 100.
That phase had no refusal and no unanswered request. Its slowest answer took 2.1 s, reads had a p99 of 27 ms, and the p99 of the reconnects was 2.5 s. The full size needs an idle machine, and was not run.

**What the code suggests; none of it is confirmed.** 12 s is the sum of the SDK's first two login timeouts, 4 s and 8 s, which queued TLS handshakes can exceed. A session without a connection refuses
its requests after 800 ms. Reads were resent at each reconnect without a bound, and a slow read ended a healthy connection, which added handshakes. Since
[new-clients-03](new-clients-03-history-read-drops-connection.md) it does not, and a read ends within 7 s.

**At full size.** Runs with 40,300 sessions showed [three causes](../overload.md#reads-and-handshakes): reads in the leader's engine, handshakes without CPUs, and long duty cycles. With their fixes,
one run with a leader's death and heavy steal refused 0.18%, but still [missed the other bounds](../overload.md#runs-with-heavy-steal).

**Test.** None fails. `AsyncSessionTest.refusesAReadThatOutlivesSeveralConnections` shows the bound on reads.
