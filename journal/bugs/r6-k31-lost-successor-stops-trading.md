# Losing the new cluster's majority at the end of a handoff stops trading

State: open.

It was a documented limit, which a review by a model listed as a bug. Trading resumes only when that majority returns, or after a restore.

**Cause.** The old cluster cannot tell a dead successor from one that trades beyond a partition.

**The manual way out** is `restore` with an old operator as the source. `LostSuccessorTest` wipes all of green's disks before its first checkpoint, restores it at `COMMIT`, and checks the earlier order, a new one and the next checkpoint.

**What a fix needs.** No fix was built. A dead green and one that trades with other gateways beyond a partition look the same to blue. The registry and the gateways must fence the successor, and prove that it released nothing, before the old cluster resumes.

**Test.** `OpenClusterBugTest.tradingResumesAfterTheLossOfASealedGreen`, an expected failure.
