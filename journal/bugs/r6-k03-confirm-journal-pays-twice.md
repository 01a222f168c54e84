# `registry --confirm-journal` let a claim be paid twice

State: fixed.

**Found by** an earlier model review, and shown on real processes by a model tester.

**How it showed.** A claim was paid without operators. After a rollback of the registry, it was paid again.

**Cause.** The option waived the receipts.

**Fix.** The option and its route are deleted.

**Cost.** No claim is paid while a majority of the operators is down.

**Test.** `JournalConfirmationTest.refusesEveryChangeAndRaisesAnAlarmWithoutEvidence`.

The script required the option to succeed. An adapted copy tries the option and the claim, and requires that the claim is paid once in all.
