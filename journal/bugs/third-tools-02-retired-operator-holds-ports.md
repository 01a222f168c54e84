# third-tools-02: `cluster up` on a host restarts a retired operator, and the next cluster elects no leader

State: fixed.

**Found by** an independent model tester.

**Symptom.** The new operators got no first log, and `upgrade status` said `SUPERSEDED`.

**Cause.** Only the administrator's directory knew of the retirement. The commands took any answer at a status port for that of the expected operator.

**Fix.** `upgrade retire` writes the bundles again, and `cluster up` and `cluster down` kill the host's retired operators. A status counts only if its generation and id are the expected ones.

**Cost.** None.

**Test.** `LocalClusterTest.takesNoStatusFromAnOperatorOfAnotherCluster`, `SeparateHostsTest`.
