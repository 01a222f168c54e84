# fifth-record-02: the leader keeps a restarted peer's former wrong time without limit

State: fixed.

**Found by** an independent model tester, on real processes. The fix of [third-last-02](third-last-02-restart-adopts-fast-clock.md) caused it, and was never released.

**Symptom.** One of three operators was down. A second was 5 minutes ahead, and restarted with its clock corrected to within 0.7 s. Orders that expired within 5 minutes still did not trade, and new ones got `INVALID_EXPIRY`.

**Cause.** The leader kept a starting peer's last confirmed time until that peer had compared its clock with a majority. Two clocks that are over 500 ms apart are no majority, so it never did.

**Fix.** The last confirmed time is kept only while some operator has reported an unconfirmed step in the last second. Otherwise there is no step that the starting peer could confirm early.

**Cost.** None.

**Test.** `LogClockRestartTest.correctedClockOfARestartedPeerCountsAlthoughNoMajorityAgrees` failed before the fix.
