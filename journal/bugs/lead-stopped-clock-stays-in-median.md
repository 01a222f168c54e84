# lead-stopped-clock: a stopped operator's wrong clock stays in the median

State: fixed.

An independent model tester read it in the code, and a unit test confirmed it.

**How it showed.** An operator whose clock was an hour ahead was stopped. When one of the other two later went ahead too, log time jumped by the hour, although only one running clock was wrong.
A sample also becomes wrong when all clocks are corrected while its operator is down.

**Cause.** `MedianClock` extrapolated each last sample for ever.

**Fix.** A sample that is over 10 s old is dropped once it lies outside the median. Dropping every old sample was rejected, because a right one outvotes a wrong clock after an outage, when the log cannot.

**Cost.** None.

**Tests.** `LogClockTest.wrongClockOfAStoppedOperatorDoesNotJoinALaterWrongClock` and `rightClockOfAStoppedOperatorStillOutvotesAWrongClock`.
