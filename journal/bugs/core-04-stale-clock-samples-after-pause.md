# core-04: After a pause, expired orders trade and expired requests execute

State: fixed.

An independent model tester found it by pausing the leader before its followers. In 5 of 36 trials, a request that had expired
traded against an order that had expired.

The followers' statuses waited in the leader's sockets, and were recorded as new. Both followers then seemed to be behind by the
length of the pause, and the batches got the time at which it began.

The cause, the fix and the cost are those of [record-01](record-01-message-delay-fires-timers-early.md): such a status now has an
interval as wide as the pause, which changes nothing.

The tests are `LogClockTest.statusesThatWaitedDuringAPauseDoNotSetTheTime` and `waitsForAStatusThatWasSentAfterASuspension`.
