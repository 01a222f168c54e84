# r6-ops-04: on separate hosts, a restore revives a revoked key

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A key was revoked during a registry outage, and every log was lost. After the documented restore, the key withdrew money.

**Cause.** `revoked-keys/` is in the directory of the administrator, and `restore` runs on the hosts of the operators.

**Fix.** `lucerna bundle`, a step of that procedure, adds the records to `history.toml`. The procedure also copies them to the hosts first, because only `restore` has the state that names the keys which a revoked key created.

**Cost.** After a restore, later revocations enter `history.toml` too.

**Test.** `BundleTest.bundlesAfterARestoreCarryTheAdministratorsRevocations`.
