# Leads about restores and returns that needed no change of code

State: refuted, or answered in the manual, as each row says.

Model testers read them from the code or saw them once. "By reading" means that nothing was run.

| Lead | Verdict and evidence |
| --- | --- |
| A restore before the old cluster is retired leaves a hole in the archive | Refuted in one run on real processes, with a new operator as the source. `RestoreTest.rebuiltFilesKeepTheLogBeforeTheRegisteredCheckpoint` checks that such a source keeps those entries |
| After an accepted replay that differs, an archive cannot rebuild its index | True, and seen once. An archive skips a difference only up to an adopted state, so the runbook now has that step. `AdoptionRunbookTest` covers the adoption, but not after an accepted replay |
| With over 10,000 lost sub-accounts, a deposit reaches another owner | Refuted under rules version 6, where a sub-account keeps no deposit: `IdRangeScenarioTest.depositToASubAccountOfEarlierRulesReturnsToItsWallet` |
| Separate hosts keep a lower `first_key_id` | By reading: the procedure keeps the highest of each `first_*` id |
| The runbook omits that the administrator cannot revoke an owner's keys | It now says so |
| A gateway's record revokes a key whose id was issued again after `declare-lost` | By reading: that key would have the revoked secret, so the revocation is right. [The command now refuses](r6-record3-06-declared-loss-reissues-secret.md) such a rollback |
| An archive cannot index, and a returning operator stays `LOADING`, after two histories have swapped | Both were seen only with [that swap](r6-ops2-01-declared-server-returns.md), which is fixed. Neither was run again |
| The registry of b9a7f895 blocks its restart until it notices its stopped mirror | By reading: the restart check [now allows](r6-ops2-02-installer-never-restarts-single-registry.md) a registry whose release has no replicas, ready or not |
| `doctor` fails the link of an archive of 9953d830 after a restore under rules version 6 | Not examined. That release cannot read such a `history.toml`, and `restore` now says that every server needs this release |

Two further leads were true: [two lost sites](r6-restore-lead-two-lost-sites.md), and [the removal of an archive](r6-restore-lead-removal-ignores-saved-fills.md).
