# After a restore, one trader's secret opened another's account

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** Owners created 10,001 keys during a registry outage, and the operators' disks were lost. After the restore a new key had the id and the secret of a lost one. A second tester did the same with one lost key, a return to rules version 5 and `admin issue-key`.

**Cause.** A secret depended only on the master secret and the id, and `restore` skipped a fixed 10,000 ids. Nothing bounds the keys that owners create between two records.

**Fix.** `restore` adds a range to `key_ranges` in `history.toml`: the engine's ids above the highest in the source. Their secrets also derive from the new history id, so a reused id is harmless. The range depends only on the source, so separate hosts write the same one. After a return to rules version 5, `admin issue-key` also skips the lost ids of the engine's range.
A reused sub-account id needs no such fix, because a sub-account keeps no deposit. The administrator's own ids still rely on the margin of 10,000.

**Cost.** A program that derives such secrets itself must read `key_ranges`. A restore that loses only rules version 5, which has no engine's range, keeps the earlier behaviour.

**Wrong guess.** The tester's script passed once the engine had its own range, but only because it issued the new key as the administrator. A copy lets another owner create the key.

**Test.** `RestoreTest.derivesNewSecretsForEveryEngineKeyIdAboveTheSource`, `AuthenticatorTest.refusesTheKeyThatALostHistoryHadUnderTheSameId` and `OwnerTest`.
