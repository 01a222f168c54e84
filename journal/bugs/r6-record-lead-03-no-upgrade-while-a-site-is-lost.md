# While one site is lost, a new cluster never recovers

State: open.

A model tester showed it on real processes. The new cluster's two operators stayed `RECOVERING`, although the lost site's gateway was excluded. `declare-lost` for that gateway made them ready.

**Cause.** A gateway returns its exclusion record only to operators of the generation that wrote it.

**What a fix needs.** No fix was built. A cluster that has never been active must accept its source cluster's record.

**Test.** `OpenClusterBugTest.greenRecoversWhileASiteIsLost`, an expected failure.
