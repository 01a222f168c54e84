# A read reported a gap although the other archive had the rows

State: fixed.

**Found by** a model tester, by reading.

**How it showed.** A gateway [compared its archives](ledger-05-list-spans-gap-across-archives.md) once in 10 s. With a retention, nearly every unbounded read used that comparison up, and a read of a real hole then got its gap.

**Cause.** One timer limited the comparisons of all gaps.

**Fix.** A comparison is skipped for 10 s only for the same gaps, if the other archive lacked no less, or for all if it did not answer. The retention's gap does not tell two replies apart.

**Cost.** A second read for each different gap. If the other archive is silent, all reads with gaps in the next 2 s wait for it, instead of one.

**Test.** `ArchiveChoiceTest.comparesANewGapAtOnceAfterOneThatBothArchivesHave`.
