# `restore --history-id` with the present id lost orders under an unchanged id

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After a restore and further trading, the same restore with the present id left a cluster without a leader. With new gateway directories, trading went on without the orders, and clients saw no new history.

**Cause.** The option could repeat a restore, but no host can show that nothing was acknowledged since.

**Fix.** The id must be above the present one. The source of the last restore is accepted for that without reproducing the latest checkpoint, which that restore has checked.

**Cost.** A repetition must run on every host, and one host restores all of its operators in one command.

**Test.** `RestoreTest.refusesAnAbandonedHistory`. Its row for the present id now expects the refusal. A copy of the tester's script follows the refusal with the next id.
