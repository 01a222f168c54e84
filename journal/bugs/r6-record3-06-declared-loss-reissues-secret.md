# After `declare-lost`, a lost key's secret opens another account, and a revoked key works

State: open. The reported case is fixed.

A model tester showed it on real processes. One operator ran on an old disk, and `declare-lost` accepted the rollback. Another firm's next key had the id and the secret of a lost one, and a key that had been revoked traded again.

**Cause.** Only `restore` applied the registry's record of key changes.

**Fix.** `declare-lost` replays the waiting operators' logs, and refuses if each lacks a change of that record. The administrator then restores. On a host without those logs it says to run `restore` on theirs first, which changes nothing and now lists such changes.

**Rejected.** A check by the operators: while they wait, they execute no entry.

**Cost.** One replay since the newest snapshot, and a restore in place of such a declaration. On separate hosts the check is a step of the procedure, which the command cannot enforce. Changes that the registry never got stay undetected.

**Test.** `KeyRollbackTest`. The tester's script now stops at the refusal, which names both changes.
