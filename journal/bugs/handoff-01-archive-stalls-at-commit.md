# handoff-01: An archive stops one entry before `COMMIT`

State: fixed.

**Found by** an independent model tester.

**Symptom.** An archive that had missed a handoff stayed at `SEAL` if the old operators had restarted, although the new cluster had every entry.

**Cause.** A restarted old operator has no witness for `COMMIT` and does not export it. `LogCopier` avoided only its previous source and
preferred followers of the lowest generation, so it alternated between two of them. It also left a leader at once for any follower, and
dropped a reply that took over 2 s.

**Fix.** `LogCopier` uses `SourceRotation`: it tries every operator of every cluster, and doubles its timeouts after each round without
a new entry. The first entry of a stream does not count as new, because the archive already holds it.

**Cost.** After rounds without progress, leaving a silent source takes up to 16 times as long.

**Test.** `LogCopierTest.findsTheOnlyOperatorThatExports`.
