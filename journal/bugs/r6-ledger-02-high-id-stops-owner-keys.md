# One high id ended sub-accounts or key creation for every owner key

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After a deposit to account 25,000,000, or a key with that id, every owner key got `LIMIT_EXCEEDED` for a new sub-account or key.

**Cause.** A new id followed the highest of the whole exchange, and the quota of owner keys was a bound on that id.

**Fix.** The engine has [a range of its own](r6-ledger-01-sub-account-takes-funded-id.md), and takes the lowest unused id in it.

**Cost.** The search reads one word for each 64 ids in use. A restore continues after the highest id in the range, so an id above 20,000,000 from earlier rules then needs a lower value in `history.toml`.

**Test.** `IdRangeScenarioTest.highIdsOfTheAdministratorLeaveTheIdsOfOwners`.
