# third-archive-03: if the best archive has a hole, a worse one can count for good

State: fixed.

**Found by** an independent model tester, on real processes. It is a remainder of [third-money-05](third-money-05-two-archives-each-get-a-hole.md).

**Symptom.** After a restore or a declaration, the operators heard first of the archive with the later hole. They then pruned for it while the better one was down, which got a second hole.

**Cause.** Only an archive without any hole after the known first position raised the requirement.

**Fix.** Any current archive whose last hole ends earlier raises it.

**Cost.** Availability: the worse archive no longer stands in for the better one.

**Test.** `ArchiveCoverageTest.archiveWithAnEarlierHoleDisplacesOneWithALaterHole`.
