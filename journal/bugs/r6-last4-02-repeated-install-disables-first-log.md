# A second `host install` disables the steps that create a first log

State: fixed.

**Found by** a model tester, on real processes. It was a regression.

**How it showed.** With keys from an earlier release, a new cluster stayed at `LOADING`. After a second installation, the warning was gone and its steps had no effect.

**Cause.** An installation with a data directory that was not empty deleted the marker in `keys/`.

**Fix.** That marker stays until the log is created or an operator reports an election. The tester's script has not run since.

**Cost.** With restored keys and silent status ports, each installation repeats the warning.

**Test.** `BundleTest.stepsOfTheWarningCreateAFirstLogAfterARepeatedInstallation`.
