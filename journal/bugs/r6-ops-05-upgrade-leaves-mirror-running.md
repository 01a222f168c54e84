# `cluster down` left the registry's mirror of b9a7f895 running

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After `upgrade run` on one machine, `cluster down` printed "Stopped.", and `registry-mirror` still ran.

**Cause.** The launcher no longer knew that server's pid file.

**Fix.** `cluster down` kills that process too.

**Cost.** The mirror runs unused from the upgrade until then.

**Test.** `LocalClusterTest.stopsTheMirrorThatAnEarlierReleaseStarted`.
