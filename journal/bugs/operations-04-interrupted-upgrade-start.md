# operations-04: An interrupted `upgrade start` blocks every later upgrade

State: open.

**Found by** an independent model tester.

**Symptom.** After Ctrl-C while the new logs are preallocated, `upgrade start` and `upgrade run` end with a stack trace about an
existing `tls-key.pem`. Trading continues.

**Cause.** `DeploymentBuilder.addGeneration` writes keys and logs first and the cluster's file last. A repeat therefore selects
the same generation, and `LocalProvisioner` refuses to overwrite its keys.

No fix has been tried yet.

**Test.** `DeploymentBuilderTest.addsAGenerationAfterAnInterruptedAttempt` is an expected failure.
