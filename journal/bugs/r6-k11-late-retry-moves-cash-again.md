# A withdrawal or transfer executes again after 10 minutes

State: open. The reported case is fixed.

This was a documented limit. A model tester wrote its reproduction. The half about orders is [inherent](kb05-reused-and-late-ids.md).

**Cause.** Each entry of the idempotency table expired after 10 minutes.

**Fix.** Under rules version 6 the entry of a client transfer id is permanent. Memory is bounded by refusing, never by forgetting: a new id is `LIMIT_EXCEEDED` once its account has 100,000.
An id that starts with `tmp-` keeps the 10 minutes, and has no such limit. The ids that the web API derives from a signature are temporary too. Their first form [broke replays across a handoff](r6-ids-01-replay-withdraws-twice-at-handoff.md).

**Rejected.** Forgetting an account's oldest ids would let them execute again. A floor under which all ids are refused works for counters, but not for random ids.

**Cost.** 128 bytes for each id, and at most 2^25 of them. From 2^24 in all, an account's limit is 256, so 168 accounts can lower the limit of all others for good. Those then use `tmp-` ids.
A program that reused its ids after 10 minutes now gets the first outcome.
A [return to earlier rules](r6-engine-lead-09-return-forgets-transfer-ids.md) ends the permanence, and so needs the administrator's consent.

**No limit is independent of other accounts while the ids are in memory.** Clients choose the ids, and each must keep its outcome for good, so each needs an entry. A limit of L that others cannot lower needs L entries for every account.
The 2^25 entries give 3 to each of ten million accounts, and 257 each would take 329 GB. Any useful limit therefore shares the table, and enough accounts can fill it.
A limit of 1/128 of the free entries was considered and not built. By calculation about 900 accounts then lower it to 256, so only the number changes.
A fix needs the entries on disk, outside the engine's state, or ids that carry a time or a counter, which breaks programs that send random ones.

**Tests.** `TransferOutcomeTest.onlyATemporaryIdExpires`, `nothingExecutesAgainAcrossHandoffsWithRulesVersion5` and `randomRetriesExpiriesAndHandoffsAgreeWithTheReference`.
`IdempotencyTableTest.transferIdsOfOtherAccountsLowerNoAccountsLimit` is an expected failure for the lowered limit. It sets the table's total count, since the entries would take 2 GiB.

**Review.** A model that checked this found that it holds for ten million accounts, but not for 40,300, to each of which the table could guarantee 832 ids. A full table also refuses every permanent id, so the limit can fall to 0.
A fixed share of 832 ids was not built: the exchange admits far more than 40,300 accounts, and the share would refuse programs that the present limit of 100,000 serves.
