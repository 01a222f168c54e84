# An abandoned history with two declarations outranks the new one

State: fixed by [branch ids](../branch-ids.md), which replaced the first fix below.

**Found by** a model tester, on real processes. The abandoned history had two harmless `declare-lost` of the last 4.7 hours. Its operator returned, and 49 of 50 orders that were acknowledged after the last declaration vanished.

**Cause.** Terms cannot order two histories that do not know each other, so the [first fix](r6-ops2-01-declared-server-returns.md) let the clock do that. It added 1,024 steps at each declaration, so terms ran ahead of the scaled clock.

**First fix.** A declaration takes the clock's milliseconds times 2^20, or one step more than the highest term if that is higher. The clock then gains a step in 16 ms.
A declaration in a query's second round restarts the query, which used to keep its low term.

**Cost.** After a declaration, terms have 19 digits, and Prometheus rounds the gauge `term` to a multiple of 256. No alert uses it.

**What it left.** The abandoned history could still win if the declaring operator's clock shows a time before an earlier declaration of that history, as that one's clock showed it.
Both histories could then even use the same term, so that Raft takes different entries for equal ones.

**Failed attempts.**

- With a factor of 1,024 the clock gained a step in only 16 s, and the script still lost 48 of 50 orders.
- A fence (a04b53c2) put a tag into the term: the missing operators and a random id. The others ignored such an operator's log if it was ahead and had another tag.
  That needed no clock, but [lost orders and stopped trading](r6-fence3-01-fence-rejects-later-history.md) in simpler cases, and was removed.

**Tests.** `AbandonedHistoryTest.declaredNodeErasesNoLaterEntry`, `RandomizedDeclarationTest.abandonedHistoriesEraseNoLaterEntry` and `ForkedHistoryTest`.
