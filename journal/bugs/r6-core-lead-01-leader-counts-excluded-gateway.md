# A leader that reaches only an excluded gateway keeps its role

State: fixed.

**Found by** a model tester, by reading. The simulator confirmed it.

**How it showed.** The leader reached only an excluded gateway, and the followers only one witness. Their counts of shards were equal, so nobody could trade.

**Fix.** An operator that reaches no witness counts no shard.

**Rejected.** Never counting an excluded gateway: one that only the followers reach would then never be readmitted.

**Test.** `ImpairedOperatorTest.leaderThatReachesOnlyAnExcludedGatewayHandsOver`.
