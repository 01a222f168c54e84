# After an unnoticed rollback, the missing operator erases later orders

State: fixed by [branch ids](../branch-ids.md), which replaced the first fix below.

**Found by** a model tester, by reading. A unit test confirmed it.

**How it showed.** A majority and every gateway are put back, which [P12](../../docs/guarantees.md#the-limit-of-p12) cannot notice, and the forgotten time had several restarts. The missing operator returns at a restart of all, has the higher term, and replaces the orders since.

**Cause.** A query's term was one step above the highest known one, or the clock's milliseconds, which gain a step only in 4.7 hours.

**First fix.** A query that lacks a peer takes at least 2^18 times the clock's milliseconds.

**Rejected.** A [fence](r6-cluster2-02-earlier-declaration-outranks-new-history.md) of the missing operators at every such query. After two ordinary outages in which different operators were missing, two operators would fence each other, and a majority would refuse orders.

**What it left.** The abandoned history won if the recovering operator's clock shows a time before that history's last query, or if an earlier `declare-lost` has raised the terms above this scaled clock.

**Cost.** After a recovery without a peer, terms have 18 digits, and Prometheus rounds the gauge `term` to a multiple of 64.

**Tests.** `AbandonedHistoryTest.missingNodeErasesNoLaterEntryAfterAnUnnoticedRollback`. `ForkedHistoryTest` has the case with clocks that are behind.
