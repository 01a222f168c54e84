# A balance proof can be of an earlier epoch than the last one, or missing

State: open.

**Found by** a model tester, on real processes. It is the rest of [r6-k19](r6-k19-registry-reads-from-old-disks.md).

**How it showed.** After a rollback of all replicas, a proof of epoch 51 followed one of epoch 60. With one replica behind and the others' Raft logs old or empty, 7 followed 9. After all disks were emptied, a funded account got 404.
Each lasted under 3 s at epochs of 2 or 3 s. The tests show both answers after a plain failover, before the followers have copied the balances. Every such proof is true for the epoch that it names.

**Cause.** The balances are no part of the journal. A leader serves them as soon as it has them, and followers poll for them every 500 ms. A new leader serves whatever its `BalanceStore` has, and reports a missing tree like a missing account.
`ConfirmingRoutes` exempts the route from the receipts, so an old disk is not noticed either. Operators upload each epoch's balances once, so the state lasts until the next checkpoint. A second model tester measured a whole epoch of 20 s after a SIGTERM of the leader, in two of three runs.

**What a fix needs.** No fix was tried.

- A journal entry with the epoch of the balances, committed before their first proof. A leader whose balances are older, or absent, answers 503. Earlier releases must still read that journal.
- A source for the missing balances, or that refusal lasts an epoch: the leader copies them from a follower, or the operators repeat the upload.
- The operators' receipts for that entry, to notice a rollback of all replicas. A proof must work while every operator is down, so the route also needs an `?unconfirmed` form.

**Test.** `BalanceStoreTest.failoverBeforeTheCopyServesNoEarlierProof` and `leaderWithoutBalancesDeniesNoFundedAccount`, expected to fail. The rollback has no test.
