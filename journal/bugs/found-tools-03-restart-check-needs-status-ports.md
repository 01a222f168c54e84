# found-tools-03: a firewall on the status ports blocks every installation

State: fixed.

**Found by** an independent model tester.

**Symptom.** With the status ports restricted as the manual says, the installation restarted no operator, and named a false cause.

**Cause.** The first fix of [operations-12](operations-12-operator-key-rotation-outage.md) read the peers' status ports.

**Fix.** The check reads only its own operator's status.

**Cost.** None.

**Test.** `AdministratorCommandTest` runs the check. No test has the firewall.
