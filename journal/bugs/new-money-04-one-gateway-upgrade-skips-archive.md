# new-money-04: With one gateway, `upgrade run` leaves the archives on the old release

State: fixed.

**Found by** an independent model tester.

**Symptom.** After an upgrade to a new rules version the archive cannot index the log, and reports that it refuses history reads.
It still stores the log. The command exits with 0 and does not mention the archive, which needs a restart from the new release.

**Cause.** Only `Upgrade.restartGateways` restarts the archives, and `UpgradeCommand` skips that call if there is one gateway.

**Fix.** The command restarts the archives whatever the number of gateways.

**Cost.** With one archive, history reads pause for its restart.

**Test.** `UpgradeCommandTest.restartsTheArchiveOfADeploymentWithOneGateway`. It checks the restart, with one build on both sides.
