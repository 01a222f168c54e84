# third-tools-04: `cluster restart-gateways` and `cluster down` report a server that they did not touch

State: fixed.

**Found by** an independent model tester.

**Symptom.** A gateway that had been started by hand or by systemd kept its old release, although the commands printed "Restarted" and "Stopped".

**Cause.** A restart took the old process's status for that of the new one.

**Fix.** A restart refuses such a server, as `cluster up` does, and `cluster down` names it. The latter still exits with 0, because that server can belong to another deployment.

**Cost.** None.

**Test.** `LocalClusterTest.reportsNoRestartOfAServerThatItDidNotStart`.
