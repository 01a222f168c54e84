# ledger-03: No withdrawal is paid after an accepted loss revives an aborted upgrade

State: fixed.

**Found by** an independent model tester.

**Symptom.** On a backup from before an abort, the registry listed the announcement as pending and refused every checkpoint with
`WRONG_CLUSTER`. On a backup from before the announcement, the same happened once the next announcement reused the id.

**Cause.** `RegistryPublisher` remembered for the life of the process that it had posted an abort.

**Fix.** Operators post their abort certificates again every 2 s. The call is idempotent and writes nothing. `UNKNOWN_ANNOUNCEMENT`
is no failure, so an announcement that reuses an aborted id is voided within 2 s, and the next one gets a new id.

Reposting only after a `WRONG_CLUSTER` refusal was rejected: `upgrade abort` would then wait until the announced epoch.

**Cost.** One small request every 2 s from each operator, for each abort that it remembers.

**Test.** `CertificationTest.repostsAnAbortThatTheRegistryHasLost`.
