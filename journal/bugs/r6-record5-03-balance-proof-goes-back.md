# A balance proof can be of an earlier epoch than the last one, or missing

State: fixed.

**Found by** a model tester, on real processes. It is the rest of [r6-k19](r6-k19-registry-reads-from-old-disks.md).

**How it showed.** After a rollback of all replicas, a proof of epoch 51 followed one of epoch 60. With one replica behind and the others' Raft logs old or empty, 7 followed 9. After all disks were emptied, a funded account got 404.
Each lasted under 3 s at epochs of 2 or 3 s. The tests show both answers after a plain failover, before the followers have copied the balances. Every such proof is true for the epoch that it names.

**Cause.** The balances are no part of the journal. A leader serves them as soon as it has them, and followers poll for them every 500 ms. A new leader serves whatever its `BalanceStore` has, and reports a missing tree like a missing account.
`ConfirmingRoutes` exempts the route from the receipts, so an old disk is not noticed either. Operators upload each epoch's balances once, so the state lasts until the next checkpoint. A second model tester measured a whole epoch of 20 s after a SIGTERM of the leader, in two of three runs.

**Fix.** A proof waits for the receipts that confirm the journal. `BalanceFloor` then fixes the latest epoch with balances in that journal, once in a term: no earlier leader can have served a later one. A leader whose balances are older answers 503.
Operators watch the registry for 30 s after their upload, and send the balances again to a leader that lacks them. `?unconfirmed` skips both checks, so a proof still works while every operator is down.

**Rejected.** A journal entry with the epoch of the balances would refuse less, but replicas of 2dc7f208 cannot apply a row of a new table during the registry's upgrade.
Serving only the latest registered epoch needs no state, but refuses between every checkpoint and its upload. Keeping the balances at the operators for a whole epoch would double their peak heap.

**Cost.** After a rollback of the replicas, or a failover to a follower that has lagged for 30 s, proofs are refused until the next checkpoint. A program that needs proofs from a restarted registry without operators must add `?unconfirmed`.

**Tests.** `BalanceStoreTest.failoverBeforeTheCopyServesNoEarlierProof` and `leaderWithoutBalancesDeniesNoFundedAccount`, `RegistryServerTest.ownerProvesABalanceWhileNoOperatorHasAReceipt` and `BalanceUploadTest`.
