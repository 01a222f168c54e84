# Losing the new cluster's majority at the end of a handoff stops trading

State: open.

It was a documented limit, which a review by a model listed as a bug. Trading resumes only when that majority returns, or after a restore.

**Cause.** The old cluster cannot tell a dead successor from one that trades beyond a partition.

**The manual way out** was run once on real processes. All of green was killed as soon as a gateway followed it, and its disks were wiped. `restore operator-1-0 --accept-loss` restored green at `COMMIT`.
Trading and checkpoints resumed, and all 50 earlier orders were there. No test in the project repeats that.

**What a fix needs.** No fix was built. The registry and the gateways must fence the successor, and prove that it released nothing, before the old cluster resumes.

**Test.** `OpenClusterBugTest.tradingResumesAfterTheLossOfASealedGreen`, an expected failure.
