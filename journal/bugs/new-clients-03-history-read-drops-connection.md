# new-clients-03: a slow read drops a healthy connection

State: fixed.

Found by an independent model tester.

**How it showed.** With a silent archive, a history read made the SDK close its trading connection, which fired
cancel-on-disconnect. With two silent archives the read never ended.

**Cause.** The SDK replaced a gateway that owed any reply for 2 s, but a gateway may hold a read for 5 s. Each reconnect resent
the read and restarted the timers.

**Fix.** When only reads are unanswered for half of `responseTimeoutMs`, the SDK sends an empty query, which every gateway release
rejects by itself at once. That answer keeps the connection, so this covers slow followers and the reply budget too. The SDK
refuses a read 5 s plus `responseTimeoutMs` after its submission, whatever the reconnects, and a blocking call does not wait for a
repeat beyond its timeout.

**Cost.** One small frame a second while a read is slow. The first attempt of a blocking read is bounded for each page and not by
the timeout, so that a long list of pages still completes.

**Test.** `AsyncSessionTest`: `keepsAGatewayThatAnswersProbesWhileAReadIsSlow`, `refusesAReadThatOutlivesSeveralConnections`.
