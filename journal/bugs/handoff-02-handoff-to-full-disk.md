# handoff-02: A handoff to a cluster without log space

State: fixed.

**Found by** an independent model tester.

**Symptom.** A `READY` cluster took over, and refused every new order with `DISK_FULL`.

**Cause.** A standby imports without admission control, and readiness ignored disk space. It also ignored the followers.

**Fix.** Each green operator tells its peers its `ReadinessDefect`s: no state, a divergence, too little log space for new orders, or a
snapshot volume that has failed or has no room for a snapshot. The leader reports ready only if it and a majority have none. Blue needs
such a report at `SEAL` and again at `COMMIT`. A leader with a defect hands over to an operator without one. `upgrade status` shows
`DEGRADED` with the reasons.

Green's access to the registry is no condition, because a handoff must complete while the registry is down.

**Cost.** One field in `PeerStatus`. After an I/O error on its snapshot volume, an operator counts as unfit until its next snapshot.

**Tests.** `HandoffReadinessTest.greenTakesOverOnlyIfAMajorityHasDiskSpace`, `UpgradeStatusTest`.

The tester's script waits for `READY`, which no longer comes. A copy that also accepts `DEGRADED` and announces with `--force` saw both
attempts aborted, and the old cluster trading on.
