# A partitioned operator that is retired or has an exhausted log advises declaring the archives lost

State: open.

**Found by** a model tester, as a lead.

**How it showed.** Its alarm advises `declare-lost archives`, and enables that command, while an archive is current.

**Cause.** The [earlier fix](r6-ops3-lead-partitioned-operator-blames-archives.md) exempts these operators from the need for a live leader.

**Possible fix, not tried.** Require a link to a majority of its peers.

**Test.** `ArchiveOutageTest.partitionedOperatorWithAnExhaustedLogAdvisesNoDeclaration`, expected to fail. The retired case has no test.
