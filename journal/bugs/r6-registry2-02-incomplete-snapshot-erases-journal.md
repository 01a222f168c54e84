# An incomplete snapshot erased the registry's intact old journal

State: fixed.

**Found by** a model tester, on real processes. The [compaction](r6-k46-journal-is-never-truncated.md) caused it.

**How it showed.** The registry was on an old disk, and the only copy of its later journal had one damaged bit. A `restore` without `--accept-loss` returned the first half of that copy, after which `registry --accept-loss` refused too.

**Cause.** The first page of a returned snapshot replaced the journal, before its end was known to exist.

**Fix.** The registry follows a first upload without storing it. Only a snapshot whose end that upload has reached can replace the journal, in a second upload (`ReturnedSnapshots`).

**Cost.** A snapshot of more than one request is uploaded twice, and an operator starts the second upload about 5 s later.

**Test.** `JournalGrowthTest.returnedSnapshotShowsNothingBeforeItsEndAndReplacesNoLaterBranch`.
