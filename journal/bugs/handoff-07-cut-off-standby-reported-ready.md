# handoff-07: A cut-off standby reports `READY` with a lag of 0

State: fixed.

**Found by** an independent model tester.

**Symptom.** Green's leader was cut off from blue. All of green stood still for 21 s, and the status was `READY`.

**Cause.** The lag was measured against blue's last report, which stands still without a link. Only the leader imports.

**Fix.** An idle blue appends an entry every 500 ms. After 1 s without news of a further position, the silence counts as lag, and the
leader hands over to an operator that has such news. This also covers a leader that reaches only a stale blue operator.
`upgrade status` also compares both leaders' log times, which covers a green of an earlier release.

**Cost.** Green's lag also grows while blue has no majority.

**Tests.** `HandoffReadinessTest.followerContinuesTheImportWhenGreensLeaderIsCutOffFromBlue`, `lagGrowsWhileGreenIsCutOffFromBlue`,
`UpgradeStatusTest.takesTheLagFromBothLogTimes`.
