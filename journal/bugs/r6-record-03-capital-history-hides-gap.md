# The deposit and withdrawal histories omit rows at a gap

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After an archive lost its disk, both calls returned only the later rows of the requested period, with status 200.

**Cause.** They read newest first, and such a read ended at the last gap, as if the call had named no period.

**Fix.** With a `startTime`, a list that a gap cuts short is -1127.

**Cost.** A withdrawal history reads back from the present, so it cannot list a period before the last gap. The first fix also [refused every `endTime`](r6-late-02-retention-refuses-withdrawal-history.md) under a retention. A call without a period still returns the rows since the last gap, as all lists do.

**Test.** `HistoryCallTest.refusesACapitalHistoryThatAGapCutsShort`.
