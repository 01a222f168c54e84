# new-ops-12: an operator of an earlier release posts a certificate of the lost history

State: fixed.

It is the remainder of [new-ops-04](new-ops-04-operator-from-before-a-restore.md), found while fixing that. An operator that missed a restore holds certificates that a majority
signed and the registry had not received. This release withholds them, but an earlier one posts them, and the registry then holds a checkpoint that the restored history cannot reproduce.

**Cause.** The registry knew nothing of restores, and the keys of both histories are the same.

**Fix.** Operators state their history id with each receipt. `OperatorHistories` answers the checkpoints and aborts of an operator that states none with 503 once another member
of its cluster has stated a restored history, since a restored cluster runs one release. Before those members start, the lack of a majority has the same effect. Nothing is stored:
after a start the registry admits no certificate before it has heard from a majority.

A restored cluster that runs only an earlier release states no id, so the registry cannot tell its members apart. It has that release's bugs, new-ops-04 among them.

**Cost.** One query parameter, which earlier registries ignore. A lone operator of an earlier release no longer registers its queued checkpoints.

**Test.** `JournalConfirmationTest.takesNoCertificateFromAnEarlierReleaseThatMissedARestore` and `takesTheCertificatesOfARunningClusterOfAnEarlierRelease`. It was not shown on real processes.
