# An archive refuses history reads while its index trails

State: open.

**Found by** a model review of the open bugs.

**How it showed.** Reads are refused after the fill of a hole, after a handoff to new rules, and at 1,000,000 requests a second. Two archives that fill each other's holes refuse at the same time.

**Cause.** A late fill makes the index start again before the hole. At that rate, indexing is slower than the log.

**Failed attempt.** 0c1c307d built a second index while the first kept serving, and then exchanged them. Meanwhile reads reported a gap although the status had no hole, which failed `ArchiveHoleTest` on a busy machine.
On a slow disk [that never ended](r6-archive4-01-rebuild-never-ends-on-slow-disk.md). It was undone. Another attempt must report the hole until the exchange.

**Rejected.** Indexing only the filled range would leave the gap's opening balances, imported fills and id times, and wrong candles and order times around it.

**Test.** `HoleFillingTest.indexStaysCurrentWhileAnOldHoleIsFilled` and `completeIndexIsCurrentAfterARestart`, expected failures. None covers the high rate.
