# found-final-01: one operator with a new disk makes all operators prune entries that no archive has

State: fixed.

**Found by** an independent model tester.

**Symptom.** With the complete archive down and another one with a hole, the history got a gap within 15 s of the restart of an empty follower.

**Cause.** The first fix of [found-late-01](found-late-01-operator-without-archive-report.md) let operators adopt a peer's archived position unchecked.

**Fix.** That of [found-last-04](found-last-04-empty-operator-releases-peers-logs.md), which a second tester found independently.

**Cost.** That of the same fix.

**Test.** `ArchiveCoverageTest.ignoresAPeerThatCountsAnIncompleteArchive`.
