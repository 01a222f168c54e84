# found-core-05: with one operator down, one slow clock trades expired orders and later fires timers

State: fixed.

**Found by** an independent model tester.

**Symptom.** After an outage of 30 s two operators returned, one with a clock 20 s behind. A bid traded 12 s after its expiry. When the third operator
joined, a dead-man switch fired just after its renewal.

**Cause.** Of two clocks the leader took the earlier one, and logged it as certain. The third sample then moved the median, which counted as elapsed time.

**Fix.** After a break in the log, two middle clocks that disagree are logged as the bounds `earliest` and `latest`. The rules for an unconfirmed step then apply.

Logging both clocks always was rejected: a running log vouches for the earlier one, and a clock that is ahead would withhold orders for no reason.

**Cost.** If the later clock is the wrong one, orders that expire within its error cannot trade until it is corrected or a third operator starts. A change
of leader meanwhile ends the dispute in favour of the earlier clock, because the log then continues it.

**Test.** `LogClockTest.boundsTheTimeByTwoClocksThatDisagreeAfterAnOutage`.
