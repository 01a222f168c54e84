# r6-engine-01: a stale margin cache lets an order fill, and the operators diverge

State: fixed.

**Found by** a model tester, by reading the code, and then on real processes.

**How it showed.** An account placed and cancelled a cross order, chose isolated mode, lowered the leverage and returned to cross mode. Its next order filled with a fifth of its margin.
An operator that had served a read of the account, or had loaded a snapshot, rejected that order. After a restart of all operators none served again.

**Cause.** `setLeverage` discarded the cached initial margin only of the account that was trading, here the isolated one. The holder's bound kept the cancelled order's lots at the old leverage.

**Why the tests missed it.** Both production engines of the differential test got every query, and one was swept and the other restored. Each of those repairs this cache.
The checker compared the bound with the margin of the present orders, which it still covered.

**Fix.** `MarginSettings.setLeverage` is the only setter, and discards both accounts' sums, under every rules version. [The manual](../../docs/engine.md#state-outside-the-snapshot) lists all such state.

## Logs in which it has fired

The fixed engine rejects an order that 9953d830 acknowledged, so the fix alone stopped every replay of such a log: a restart, a new cluster, an archive's index and a backup.

| Option | Verdict |
| --- | --- |
| Keep the stale cache under rules version 5 | Its result depends on reads and restores, which the log lacks. It would not even reproduce the release |
| Continue at the next snapshot, with a gap | An archive keeps one snapshot a day, so it loses history, and a restart has no later snapshot |
| Let the recorded hashes decide | Chosen |

The stale bound could only pass a check that the exact one fails, and only for an account that has had isolated margin. Under rules version 5 the engine asks `MarginWaivers` about each such failure.
After a mismatch, `MarginWaiverSearch` selects failures to waive, and the caller replays from its snapshot. Only a matching hash confirms a choice. Nothing is stored.

**Cost.** One replay from the last snapshot for each attempt, at every start that passes the order. A restore of such a log replays it once more. Another cause of a mismatch is reported up to 64 replays later,
if such failures precede it. An operator's own log has a hash only at its end and at checkpoints, so the search [can fail](r6-recovery-02-rejections-defeat-waiver-search.md), and the operator then refuses as before.
I first wrote that this takes over 64 candidates; a model tester did it with 12, and found that [a restore lacked the last hash](r6-recovery-01-restore-drops-waived-fill.md).
It also saw 45 such orders cause 44 reloads of a new cluster and abort one handoff.

The same tester saw followers' trial hashes outvote a leader that had the right waivers, which then discarded them. The release test later timed out once at that restart. Its logs were not kept, so this cause is inferred.
A leader now compares no hash from before its term, and a mismatch before the waived checks does not advance the search.

## Tests

`LeverageCacheScenarioTest` and `CacheTwinTest` fail without the fix. `ReleaseUpgradeTest.keepsTheFillsThatAStaleMarginCacheAllowed` fires the bug twice on 9953d830, and then
restarts, upgrades, replays and reindexes with this build; without the search its restart never became ready. `MarginWaiverSearchTest` covers the search.

## Builds without one statement

A script deleted, one at a time, 163 statements that update or discard a cache. It selected them by name, in the margin sums, the markets' versions and indexes, the live orders,
the triggers, the step budget, the search hints and the windows' delta records. It did not cover the links and counts of orders, accounts and sessions, which the checker recomputes whole.
Each build ran a part of the engine's tests and seeds. The first pass showed gaps, which led to the checks of the time indexes, the live orders and outdated exact sums, and to one test of the step budget.

In the end 148 builds failed a test, crashed or never finished. These 15 passed:

| Deleted | Count | Why no result changes, by reading |
| --- | --- | --- |
| The store of a page, result block, skipped stop, skipped trigger (2), summed account, settled funding version, `HAS_INITIAL_MARGIN` or `secondTierMinNotional` | 9 | Without it the value is computed again at each use |
| The clearing of `hasMovedLastPrice`, `skipTimeMs` or `mayHaveDueOrders` | 3 | The search only runs more often |
| `claimInitialMargin` for a window's sender or maker | 2 | The account is not certified, and takes the exact checks |
| The reset of the summed account at a batch's end | 1 | A charge resets it again before any use |
