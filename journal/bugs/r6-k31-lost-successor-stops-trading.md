# Losing the new cluster's majority at the end of a handoff stops trading

State: open.

It was a documented limit, which a review by a model listed as a bug. Trading resumes only when that majority returns, and its permanent loss has no tested procedure.

**Cause.** The old cluster cannot tell a dead successor from one that trades beyond a partition.

**What a fix needs.** No fix was built. The registry and the gateways must fence the successor, and prove that it released nothing, before the old cluster resumes.

**Test.** `OpenClusterBugTest.tradingResumesAfterTheLossOfASealedGreen`, an expected failure.
