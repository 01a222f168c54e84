# With one operator down, one fast clock stops good-till-date orders and owners' withdrawals

State: fixed.

**Found by** a model tester, on real processes. One of three operators was down, and a second restarted with its clock an hour ahead and led. Orders that expired within that hour could not trade or be placed, and an owner's withdrawal was `STALE_NONCE`, without a time limit.

**Cause.** After a gap in the log, the later of two clocks became the upper bound of the true time, although the running operator had supplied the confirmed time.

**Fix.** Two clocks are in dispute only while no operator has a time on which a majority once agreed.

**Failed attempt.** A model tester read that the first version also ended the dispute of two against two of four clocks, since all were known. The middle clocks must now agree too (`LogClockTest.boundsTheTimeByTwoPairsOfClocksThatDisagreeAfterAnOutage`).

**Cost.** None measured. If the running operator's clocks both missed a suspension, its time now decides alone until a third operator returns.

**Test.** `LogClockTest.confirmedTimeOfARunningPeerDecidesBetweenTwoClocksAfterAnOutage`; its two cases with a fast clock fail without the fix.
