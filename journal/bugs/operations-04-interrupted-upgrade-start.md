# operations-04: An interrupted `upgrade start` blocks every later upgrade

State: fixed.

**Found by** an independent model tester.

**Symptom.** After Ctrl-C while the new logs are preallocated, `upgrade start` and `upgrade run` end with a stack trace about an
existing `tls-key.pem`. Trading continues.

**Cause.** `DeploymentBuilder.addGeneration` writes keys and logs first and the cluster's file last. A repeat therefore selects
the same generation, and `LocalProvisioner` refuses to overwrite its keys.

**Fix.** A marker in each new server's key directory exists until the configuration names that server, and a repeat replaces the files
beside it. That covers `cluster add-archive` too. A lock refuses a second command that adds servers meanwhile.

Deleting every file of an unconfigured server was rejected: a lost `cluster-G.toml` would then cost that cluster's keys and logs. Without the marker,
as after an interrupted command of an earlier release, the error names the directories to empty.

**Cost.** The new file `.provisioning.lock`.

**Tests.** `DeploymentBuilderTest.addsAGenerationAfterAnInterruptedAttempt`, `keepsTheFilesOfAServerWhoseConfigurationIsLost`.
