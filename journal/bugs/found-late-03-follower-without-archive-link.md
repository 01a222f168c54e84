# found-late-03: a follower that is cut off from a healthy archive fills its log

State: fixed.

**Found by** an independent model tester.

**Symptom.** It stayed behind, and the crash of the other follower stopped trading.

**Cause.** Only an archive's own report told an operator what is archived.

**Fix.** That of [found-late-01](found-late-01-operator-without-archive-report.md): operators pass the report on.

**Cost.** That of the same fix.

**Test.** `ArchiveReportTest`.
