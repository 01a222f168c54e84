# The deposit and withdrawal histories omit rows at a gap

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After an archive lost its disk, both calls returned only the later rows of the requested period, with status 200.

**Cause.** They read newest first, and such a read ended at the last gap, as if the call had named no period.

**Fix.** With a `startTime`, or a withdrawal history's `endTime`, a list that a gap cuts short is -1127.

**Cost.** Such a withdrawal history needs an archive without a gap from its start to the present. A call without a period still returns the rows since the last gap, as all lists do.

**Test.** `HistoryCallTest.refusesACapitalHistoryThatAGapCutsShort`.
