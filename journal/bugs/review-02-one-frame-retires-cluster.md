# review-02: One frame retires the cluster for good

State: fixed.

**Found by** an independent model reviewer.

**Symptom.** A gateway, or any certificate of a later generation, reported generation 9 as active. Every operator retired, across restarts.

**Cause.** `ControlEntries` saved any higher generation that anyone named. The report exists for a blue that lost `COMMIT` to a rollback.

**Fix.** `SuccessorClaims` judges each report. Losing a committed entry takes a new term, so a report is ignored if the registry had no
announcement at some time in the present term. Otherwise it retires the operator only if the log or the registry announces that
generation. For any other generation the operator takes no orders until the registry has answered, and saves nothing.

Accepting every announced generation was rejected: one frame would still retire the cluster during any upgrade. Ignoring unknown
generations was rejected too: a rollback can lose `ANNOUNCE` as well.

**Cost.** Safety comes first in the two cases that an operator cannot decide. They are in
[review-02-false-claim-after-recovery](review-02-false-claim-after-recovery.md).

**Tests.** `HandoffCoordinatorTest.ignoresClaimsOfAnActiveSuccessorWhileTheTermOfTheAnnouncementLasts`,
`retiresForTheAnnouncedSuccessorAfterAChangeOfTerm`, `suspendsTradingForAnUnknownSuccessorOnlyUntilTheRegistryAnswers`, and `RollbackTest` for true reports.
