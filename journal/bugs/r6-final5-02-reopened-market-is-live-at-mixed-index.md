# A market that reopens after an outage gives leverage at an index that includes an earlier report

State: open.

**Found by** a model tester of [the fix for reopened markets](r6-engine5-03-cancel-only-freezes-mixed-marks.md), on real processes. By the code, rules version 5 does the same.

**How it showed.** A cancel-only market had two sources at 100. After an outage one reported 70, and the index became 85. The market was opened, and a buyer bought at 85 with leverage. The second report bankrupted it, and the fund paid 450.

**Cause.** A market that is not open keeps its reports through an outage, so the index counts the old one and takes the present time. The opening expires that report, but not the index.

**Possible fixes, not tried.** Make the index stale at an opening with an outdated mark. That ends a market's liveness within a batch, on which the margin caches and the release of isolated collateral depend.
Or expire the reports of all markets at the outage's end, and keep a separate record of the marks that must stay frozen, which needs a new field.

**Test.** `OutagePriceScenarioTest.marketThatReopensGivesNoLeverageAtAnIndexWithAReportFromBeforeTheOutage` is an expected failure.
