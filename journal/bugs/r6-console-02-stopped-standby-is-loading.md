# A stopped standby has the stage `LOADING`

State: fixed.

**Found by** a model tester, in a browser against real processes.

**How it showed.** The new operators were killed at `READY`, and the stage became `LOADING`.

**Cause.** `UpgradeStatus` has one stage for a cluster that is down and one that loads.

**Fix.** The stage is `UNREACHABLE` while no majority of the new operators answers. The commands wait in it as in `LOADING`.

**Cost.** A script that follows the stage sees one more value while the operators start.

**Test.** `StandbyTest.stoppedStandbyIsNotLoading`.
