# A stopped standby has the stage `LOADING`

State: open.

**Found by** a model tester, in a browser against real processes.

**How it showed.** The new operators were killed at `READY`, and the stage became `LOADING`.

**Cause.** `UpgradeStatus` has one stage for a cluster that is down and one that loads.

**Possible fix.** Add a stage, and handle it in the commands that wait during the start of the operators. There was no time to attempt it.

**Test.** `StandbyTest.stoppedStandbyIsNotLoading`, an expected failure.
