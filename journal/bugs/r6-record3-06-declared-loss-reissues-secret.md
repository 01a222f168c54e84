# After `declare-lost`, a lost key's secret opens another account, and a revoked key works

State: open. The reported case is fixed.

A model tester showed it on real processes. One operator ran on an old disk, and `declare-lost` accepted the rollback. Another firm's next key had the id and the secret of a lost one, and a key that had been revoked traded again.

**Cause.** Only `restore` applied the registry's record of key changes.

**Fix.** `declare-lost` replays the running operators' logs, and refuses if each lacks a change of that record. The administrator then restores. On a host without those logs it says to run `restore` on theirs first, which changes nothing and now lists such changes.

**Failed attempt.** It first replayed only the logs of the waiting operators. A model tester showed that it then refused an intact majority whose running follower had the key, and advised a restore.

**Open.** While the registry is down, the command cannot check; it names that risk before it asks for `--accept-loss`. A refusal would keep trading stopped for as long as the registry is lost.
The record also has only the highest issued ids, so the loss of a lower one that a program chose goes unnoticed. The same tester showed both.

**Rejected.** A check by the operators: while they wait, they execute no entry.

**Cost.** One replay since the newest snapshot, and a restore in place of such a declaration. On separate hosts the check is a step of the procedure, which the command cannot enforce. Changes that the registry never got stay undetected.

**Test.** `KeyRollbackTest` and `DeclareLostCommandTest.searchesKeyChangesInEveryLogThatTheRecoveryHears`. `KeyRecordTest` is an expected failure. The tester's script now stops at the refusal, which names both changes.
