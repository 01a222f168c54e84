# operations-07: `upgrade run` announces again after `upgrade abort`

State: fixed.

**Found by** an independent model tester.

**Symptom.** `upgrade abort` reports success, but an `upgrade run` in another terminal announces again at once, hands off and
retires the old cluster. End `upgrade run` before aborting.

**Cause.** `UpgradeRun.upgradeOperators` makes up to three announcements, whatever the reason of an abort.

**Fix.** `upgrade abort` writes `announcement-N.cancelled` before it sends its request. `upgrade run` and `upgrade announce` end with an error
instead of repeating such an announcement.

The operators' abort reason was not used. Only the leader that logged `ABORT` has it, and the old cluster may abort by itself just before the
administrator's request, which still reports success.

**Cost.** One small file for each cancelled announcement. Both commands must use the same deployment directory.

**Test.** `UpgradeCommandTest.endsAfterTheAdministratorAborts`.
