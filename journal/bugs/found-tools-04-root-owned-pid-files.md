# found-tools-04: commands that run as root leave pid files and a witness file that the servers' user cannot open

State: fixed.

**Found by** an independent model tester.

**Symptom.** After `upgrade run` or `cluster restart-gateways` as root, the servers' user could not start them.

**Cause.** The first fix of [operations-09](operations-09-root-commands-lock-out-service.md) missed `run/` and the gateway's file in `/dev/shm`.

**Fix.** Both get the owner of the deployment's data.

**Cost.** None.

**Test.** `AdministratorCommandTest.restoreAsRootLeavesFilesOfTheServiceUser`, `RegistryClusterDirectoryTest.givesItsMemoryFileToTheOwnerOfTheDataDirectory`.
