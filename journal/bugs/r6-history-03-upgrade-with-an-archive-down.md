# `upgrade run` with one of two archives down left every history read refused

State: fixed.

**Found by** a model tester, on real processes. The rule that [a retirement needs two archives](r6-k09-one-archive-releases-the-log.md) caused it.

**How it showed.** The command handed off to rules version 6 and failed at the retirement. The running archive kept its release, which cannot index those rules.

**Cause.** The command restarted the archives only after the retirement.

**Fix.** It restarts them before the retirement, the running ones first. That also starts a stopped one.

**Cost.** Blue runs until the archives have restarted.

**Test.** `UpgradeCommandTest.restartsTheArchiveOfADeploymentWithOneGateway`.
