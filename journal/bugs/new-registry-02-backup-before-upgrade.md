# new-registry-02: No withdrawal is paid after an accepted loss of a completed upgrade

State: fixed.

**Found** in the search for other cases of [ledger-03](ledger-03-abort-not-reposted.md). The manual had it as a limit of backups.

**Symptom.** A registry on a backup from before an upgrade does not know the active cluster. It refuses every checkpoint with
`WRONG_CLUSTER`, and the announcement cannot be repeated once the old operators are gone.

**Cause.** The registry was the only record of the announcements.

**Fix.** Operators keep a `ClusterReceipt`, which the registry has authenticated, and return it with their
[deposits](kb06-accept-loss-drops-deposit.md). `registry --accept-loss` restores the missing announcements and outcomes, and prints them.

**Cost.** Two new routes, which a released registry answers with 404, and one more read by each operator when the journal has changed.

**Test.** `DepositRecoveryTest.restoresAnUpgradeOnlyFromAGenuineReceipt`.
