# An abandoned history with two declarations outranks the new one

State: fixed.

**Found by** a model tester, on real processes. The abandoned history had two harmless `declare-lost` of the last 4.7 hours. Its operator returned, and 49 of 50 orders that were acknowledged after the last declaration vanished.

**Cause.** Terms cannot order two histories that do not know each other, and the [first fix](r6-ops2-01-declared-server-returns.md) let the clock do that.

**Fix.** A declaration puts a tag into its term: the missing operators and a random id. Later terms inherit it, so logs and witnesses store it with no new file or message.
`HistoryFence` ignores a term or a log of such an operator that has another tag and is ahead, and a witness with another tag counts as missing. The leader then moves above the foreign term,
after which the returning server is an ordinary stale one. The other servers' last entries expose the fence to an operator that was rolled back again. A declaration in a query's second round now restarts the query, which used to keep its low term.

**Failed attempts.** Scaling the clock by 1,024 still lost 48 of 50 orders. Scaling it by 2^20 passed the script, but not with a clock that was behind.
The first fence also ignored the query of a declared operator that had not rejoined, so it could not take part in a second declaration.

**Cost.** A returning server with a higher term causes one election. Until it has rejoined, it counts as missing if its log is ahead. After a declaration, terms have 19 digits,
Prometheus rounds the gauge `term`, and a cluster can recover 524,287 more times; an upgrade starts its terms anew. Two declarations with the same missing operators draw the same id once in 131,071.

**Tests.** `AbandonedHistoryTest.declaredNodeErasesNoLaterEntry` has six kinds of return, with clocks that are a day behind. It replaces two tests of `RecoveryTest` that compared only the terms.
