# lead-upgrade-run-archive-timeout: a slow archive ends `upgrade run` halfway

State: fixed.

**Found by** an independent model tester, as a lead. It was reproduced on real processes, by pausing the restarted archive for 190 s.

**Symptom.** The command failed after it had retired the old cluster, and left the gateways and the registry on the old release.

**Cause.** An archive answers only once it has opened its files, and every server had 3 minutes.

**Fix.** Each archive has the command's `--timeout-s`, 2 hours by default. An archive that exits still fails the command at once.

**Cost.** An archive that hangs delays the error for that long.

**Test.** `LocalClusterTest.waitsForAnArchiveUntilTheConfiguredTimeout` covers the timeout, but not that the command sets it. The run with the pause then succeeded.
