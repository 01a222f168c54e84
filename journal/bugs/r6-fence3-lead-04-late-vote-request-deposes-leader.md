# A late vote request deposes a working leader

State: fixed. No release had it.

**Found by** a model tester, by reading. A unit test confirmed it.

**Cause.** A follower [campaigns at once](r6-k48-slow-leader.md) if its leader's successor has a shorter log. It took a late request from the loser of the current term's election for a successor's, and raised the term without a pre-vote.

**Fix.** Only a request of a higher term counts. **Cost.** None.

**Test.** `ElectionTest.lateVoteRequestOfALostElectionKeepsTheLeader`.
