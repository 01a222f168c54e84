# One process uses up all port ranges

State: fixed.

**Found by** a full CI run, in which four tests of `DeploymentBuilderTest` failed with "no 128 consecutive ports are free".

**Cause.** `FreePorts` kept every range reserved until its process ended. There are 127, and the launcher's tests now create about as many deployments in one JVM.

**Fix.** A process keeps only its latest 16 reservations.

**Cost.** An older deployment of such a process can lose its ports while its servers are stopped.

**Test.** `FreePortsTest`.
