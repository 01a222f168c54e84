# operations-07: `upgrade run` announces again after `upgrade abort`

State: open.

**Found by** an independent model tester.

**Symptom.** `upgrade abort` reports success, but an `upgrade run` in another terminal announces again at once, hands off and
retires the old cluster. End `upgrade run` before aborting.

**Cause.** `UpgradeRun.upgradeOperators` makes up to three announcements, whatever the reason of an abort.

No fix has been tried yet.

**Test.** `UpgradeCommandTest.endsAfterTheAdministratorAborts` is an expected failure.
