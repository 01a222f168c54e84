# Leads in the clients that needed no change

[Another file](bugs/leads-clients.md) has the verdicts on second subscriptions, rejected resubscriptions, a failed market data connection, overtaken batches, heartbeats and a
cut-off gateway. CCXT's short `fetchLedger` and its `fetchTradingFees` are [no bugs of the exchange](bugs/new-history-03-ccxt-pagination-and-fees.md).

**Exit codes 3 to 5: no bug.** On real processes, `order cancel` of an unknown order gave 3. With all operators paused as its request passed a proxy, it gave 5. With the request held
until the gateway had noticed the outage, it gave 4, and the order was still open afterwards. No trader's command reads after its command, so a refused read cannot report an executed one as refused.

**Data races in the SDK: one, [fixed](bugs/lead-concurrent-close.md).** A review found no other. All state belongs to the session's thread; other threads reach it through one queue, and
block until it has copied their commands. No race detector was run.

**Two identical web orders without ids in one millisecond: no bug.** Over REST they are the same bytes, so the second cannot be told from a resend, which must not execute twice.
Its -4116 says truly that it placed nothing. Over WebSocket the request's `id` tells them apart.

**`v1/leverage` without effect, and a cancel that ignores `symbol`: fixed earlier** by [kb07-web](bugs/kb07-web-ignored-parameters.md). The cancel
[stays open](bugs/kb07-cancel-symbol-key-without-read-scope.md) under rules versions 2 and 3.

**A resubmitted order after a later cancel, and a web call that overtakes an amend: fixed earlier** by [kb07](bugs/kb07-resubmission-overtakes-cancel.md) and
[clients-09](bugs/clients-09-call-order.md).
