# A follower that reaches only the leader is chosen as the successor

State: fixed.

**Found by** a model tester, by reading. The simulator confirmed it.

**Cause.** With five operators, such a follower reported a delay of 0 to a majority, so it looked best. It could not win its election.

**Fix.** A follower offers to lead only while it has links to a majority.

**Test.** `ImpairedOperatorTest.followerThatReachesOnlyTheLeaderIsNoSuccessor`.
