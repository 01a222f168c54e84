# r6-record-07: each change of leader delays every timer

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** With links of 100 ms each way and six transfers, orders traded 408 ms after a dead-man switch's deadline.

**Cause.** A follower's steady time settled at the leader's less the one-way delay, and it continued from there as the next leader.

**Fix.** A follower adds half of the link's round trip without queueing delays.

**Cost.** On a link with unequal directions, a change of leader moves timers by half their difference, early or late. A change back undoes that.

**Tests.** `SteadyTimeTest.changesOfLeaderOverSlowLinksMoveNoTimer`.
