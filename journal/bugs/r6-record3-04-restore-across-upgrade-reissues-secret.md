# A restore across an upgrade gives a lost secret to another firm

State: fixed.

A model tester showed it on real processes. The source had rules version 5, and the lost history had handed off to version 6 and created key 16,000,000. After the restore and another upgrade, another firm got that id with the same secret.

**Cause.** `restore` wrote a key range only for a source under version 6. The range also began above the source's highest id, although the engine assigns the lowest unused one.

**Fix.** It also writes ranges if the registry has a pending handoff to version 6, if an earlier restore wrote some, or if the ids have reached the engine's range. They cover every unused id of that range.

**Cost.** After such a restore every server needs this release, because 9953d830 cannot read `key_ranges`. The command says so.

**Tests.** `RestoreTest.derivesNewSecretsIfTheLostHistoryCanHaveHandedOffToRulesVersion6` and `derivesNewSecretsBelowAHighIdOfTheAdministrator`.
