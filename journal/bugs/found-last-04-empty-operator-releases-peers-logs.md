# found-last-04: one operator with a new disk makes all operators prune unarchived entries

State: fixed.

**Found by** two independent model testers. The first fix of [found-late-01](found-late-01-operator-without-archive-report.md) caused it.

**Symptom.** The complete archive was down, the other had a hole, and one follower got an empty disk. All operators then pruned, and the history lost entries for good.

**Cause.** The new operator counted the first archive that reported, and told its peers that position. They compared only the first position, and not the hole. The author had
wrongly assumed that a hole needs a declaration.

**Fix.** A peer passes on the whole report, which goes through the same check as the archive's own.

**Cost.** One more field in `PeerStatus`.

**Test.** `ArchiveCoverageTest.ignoresAPeerThatCountsAnIncompleteArchive`.
