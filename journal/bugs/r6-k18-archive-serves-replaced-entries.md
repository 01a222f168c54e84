# r6-k18: an archive serves rolled-back entries

State: fixed.

**Found by** a model, by reading. It was a stated limit of [the term history](../term-history.md), and has no script on real processes.

**How it showed.** After a rollback, an archive answered reads from the entries that the cluster had replaced: until it had compared them with an operator's, and before a hole until a holder answered.

**Cause.** A read only had to find the index at the leader's position and log time. Replaced entries satisfy that if the cluster has no new entry yet, or if its clock is behind them. The check of a pruned entry compared log times too.

**Fix.**

- An archive answers only while a connected operator has confirmed its last entry. A rollback restarts the operators, so no earlier comparison counts.
- The index counts for nothing from the moment of a truncation, and not only once its thread has noticed.
- An operator that has pruned an entry names the first position of that entry's term. The archive's copy is genuine only if it has that term's first entry and the same term tag, which needs no clock.

**Cost.** An archive that reaches no operator refuses reads, also those that its index covers. `ExportedEntries` has one more field.

**Limits.** Rules version 4 and earlier record no terms. If the archive lacks the term's first entry, only the log times are compared.

**Tests.** In `LogCopierTest`: `servesNoReplacedEntryBeforeItHasComparedThem`, `comparisonEndsWithTheLinksToTheOperators` and `dropsReplacedEntriesAlsoIfTheLeadersClockWasBehind`.
