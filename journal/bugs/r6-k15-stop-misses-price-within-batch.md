# A stop misses a price that returns within one batch

State: open.

It was a documented limit, and a model tester showed it on real processes. One frame reported 97 and 100. The feed showed the mark 97, and a stop at 99 did not fire.

**Cause.** Triggers run once, after a batch's inputs. Only 1,024 trailing stops follow a price in one batch, so later ones can miss an extreme too.

**What a fix needs.** No fix was built. Each market must keep its high and low until its triggers have seen them, also across slices and snapshots. The test covers only the plain stop.

**Test.** `OpenRuleBugScenarioTest.stopFiresAtAPriceThatReturnsWithinOneBatch`, an expected failure.
