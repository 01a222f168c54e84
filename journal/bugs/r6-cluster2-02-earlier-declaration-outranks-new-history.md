# An abandoned history with two declarations outranks the new one

State: open. The reported case is fixed.

**Found by** a model tester, on real processes. The abandoned history had two harmless `declare-lost` of the last 4.7 hours. Its operator returned, and 49 of 50 orders that were acknowledged after the last declaration vanished.

**Cause.** Terms cannot order two histories that do not know each other, so the [first fix](r6-ops2-01-declared-server-returns.md) let the clock do that. It added 1,024 steps at each declaration, so terms ran ahead of the scaled clock.

**Fix.** A declaration takes the clock's milliseconds times 2^20, or one step more than the highest term if that is higher. The clock then gains a step in 16 ms.
A declaration in a query's second round restarts the query, which used to keep its low term.

**Cost.** After a declaration, terms have 19 digits, and Prometheus rounds the gauge `term` to a multiple of 256. No alert uses it.

**What stays.** The abandoned history can still win if the declaring operator's clock shows a time before an earlier declaration of that history, as that one's clock showed it.
Both histories can then even use the same term, so that Raft takes different entries for equal ones.

**Failed attempts.**

- With a factor of 1,024 the clock gained a step in only 16 s, and the script still lost 48 of 50 orders.
- A fence (a04b53c2) put a tag into the term: the missing operators and a random id. The others ignored such an operator's log if it was ahead and had another tag.
  That needed no clock, but [lost orders and stopped trading](r6-fence3-01-fence-rejects-later-history.md) in simpler cases, and was removed.

**What a fix needs.** A server must prove that its history descends from another's last declaration. The log cannot, since it is pruned, so logs, snapshots, witness records and recovery replies need the list of declarations.
Where neither history descends from the other, recovery must wait with an alarm, and `declare-lost` must accept a running operator, which then votes for a log with lower terms. None of this was built.
Only the parent's id in the tag is too little: a disk that missed two harmless declarations would stop a recovery, and declaring the wrong operator would then lose orders.

**Tests.** `RecoveryTest.declaredLossTakesATermAboveThoseOfTheAbandonedHistory`, `AbandonedHistoryTest` and `RandomizedDeclarationTest`. Expected failures:
`RecoveryTest.declaredLossWithAClockThatIsBehindOutranksAnEarlierDeclaration`, `AbandonedHistoryTest.declaredNodeErasesNoLaterEntryWithClocksThatAreBehind` and
`RandomizedDeclarationTest.abandonedHistoriesEraseNoLaterEntryWithWrongClocks`.
