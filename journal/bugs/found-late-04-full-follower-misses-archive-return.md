# found-late-04: a full follower without a state never learns that the archive has returned

State: fixed.

**Found by** an independent model tester.

**Symptom.** Nothing was acknowledged for the 40 s of the test, until that follower was restarted.

**Cause.** A recovering operator gets no report from an archive, and waited for a log that it could not store.

**Fix.** That of [found-late-01](found-late-01-operator-without-archive-report.md): operators pass the report on.

**Cost.** That of the same fix.

**Test.** `ArchiveReportTest`.
