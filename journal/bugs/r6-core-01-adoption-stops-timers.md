# r6-core-01: `--adopt-state` stops every timer for the length of its pause

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** With a pause of 3.8 s, 25 fills came after a dead-man switch's deadline.

**Cause.** The new leader took the moment at which its own engine reached the last batch for the moment at which that batch was logged. An operator that adopts the state, or that lags, reaches it later.

**Fix.** The age of the last batch is always a difference of two readings of one cluster's wall time. For an imported batch, the present reading is the old leader's last `clusterTimeMs`, advanced by the monotonic clock.
The special case for operators that had followed the old cluster is deleted. Sending steady time instead was rejected, because no released cluster sends it.

**Cost.** A step of the old cluster's clocks counts toward timers if it begins and is confirmed, which takes at least 5 s, between that cluster's last batch and the new one's first. 4cf8e2c and 0.1.0 send no cluster time,
so a handoff from them adds the difference of the two clusters' clocks, which the readiness check limits to 1 s.

**Tests.** `SteadyTimeTest.timerRunsDuringThePauseOfAnAdoption` and `timerRunsWhileTheNewClusterLags`.
