# An archive refuses history reads while its index trails

State: open after a restart, which a handoff to new rules needs, and at 1,000,000 requests a second. It is fixed for the fill of a hole.

**Found by** a model review of the open bugs.

**How it showed.** Reads are refused after the fill of a hole, after a handoff to new rules, and at 1,000,000 requests a second. Two archives that fill each other's holes refuse at the same time.

**Cause.** A late fill makes the index start again before the hole. At that rate, indexing is slower than the log.

**Fix.** The rows after a gap are right, so the index goes on serving and following the log. `IndexRebuilder` builds a second one with a second engine. Once both are at one position and have one output hash, the
second one's files replace the first's. The file `truncated-from` stays until then, so a crash leads to the earlier rebuild in place, as do a failure and a new hole.

**Rejected.** Indexing only the filled range would leave the gap's opening balances, imported fills and id times, and wrong candles and order times around it.

**Cost.** During the rebuild, the memory of a second engine and store, and the disk space of a second index. It uses two threads where the rebuild in place has three, and never ends while the log is faster. Reads wait for the exchange of the files, which was not timed.

**Open.** A restarted archive replays from its last snapshot before it answers, and an archive of the earlier release cannot execute new rules. At 1,000,000 requests a second
the remedy is a faster index. Neither was attempted.

**Tests.** `HoleFillingTest.indexStaysCurrentWhileAnOldHoleIsFilled`, and in `HistoryIndexTest`, `indexesNewEntriesDuringAndAfterTheRebuildForAFilledHole` and the three tests after it. `HoleFillingTest.completeIndexIsCurrentAfterARestart` is an expected failure.
