# A partitioned operator that is retired or has an exhausted log advises declaring the archives lost

State: open. It is fixed for an exhausted log, and remains for a retired operator.

**Found by** a model tester, as a lead.

**How it showed.** Its alarm advises `declare-lost archives`, and enables that command, while an archive is current.

**Cause.** The [earlier fix](r6-ops3-lead-partitioned-operator-blames-archives.md) exempts these operators from the need for a live leader.

**Fix.** Without a leader, an operator with an exhausted log needs statuses of the last second from enough peers for a majority. Those carry the archives' progress.
The alarm about a snapshot that waits for the log has the same condition, but no test for it.

**Cost.** Such an operator accepts the declaration only once a majority is connected. No order is accepted before that either.

**Why the retired case stays.** A retired operator cannot tell a partition from peers that are gone for good. In the second case `upgrade retire` needs the declaration, which only that alarm enables.
The command could compare the operators' statuses instead; that was not tried.

**Tests.** In `ArchiveOutageTest`, `partitionedOperatorWithAnExhaustedLogAdvisesNoDeclaration` and `leaderlessMajorityWithExhaustedLogsAdvisesTheDeclaration`. `partitionedRetiredOperatorAdvisesNoDeclaration` is an expected failure.
