# Replication slots and hole filling

This replaces the mechanism of [the archive pin](archive-pin.md).

## The problem

Independent model testers found three faults in release b9a7f895, on real processes. No disk was lost in any.

1. An archive that reached only a standby for 30 s skipped entries that the active cluster kept for it. It had 100 of 300 trades, and never counted again.
2. `upgrade retire` took the silence of stopped operators for consent, with the same result.
3. A second archive got a hole in a short outage. When the first one's site was lost later, orders stopped.

The common cause was that a hole was final. So operators had to know which archive was the most complete, and most of the earlier archive bugs were in that comparison.

## The design

**Holes are temporary.** `HoleFiller` asks each other archive and each operator for every missing range. It replaces the bisection and the repair of damaged blocks in `EntryMerger`.
The index waits at a new hole until each server has been asked once, so the usual return of a second archive needs no rebuild. A later fill rebuilds it.

**One watermark replaces the comparison.** An entry is released once any archive that starts where the history starts has stored it. Older holes no longer matter.
The statement "all entries up to here are stored or given up" never becomes false, so every copy of it is merged by one maximum.

**The watermark and the slots are the payload of `EPOCH_END`,** and so part of each snapshot. A full log already reserves space for that entry, and the log is pruned only at epoch ends.
A declaration, its end, and the first report of an archive that the leader has no file for, end the epoch at once.

| Option | Result |
| --- | --- |
| A new entry kind | Rejected by reading. A released archive throws when it resumes at an entry of an unknown kind, and it follows the new cluster until its own restart |
| Pruning only by logged progress | Rejected by reading. If one follower is down and the other is full, no entry commits until that one prunes. A retired cluster logs nothing, and neither do rules 2 to 4. So status messages still carry the watermark |
| No file under rules 2 to 4 | Rejected. An operator without `archive-N.toml` would prune after a restart of all. `WatermarkFile` keeps the released format |
| A recorded timeline id and fork position | Not built. `declare-lost` and an unwitnessed rollback fork the history without any command that knows the position, and earlier restores recorded none. The search stays |
| Waiting without a timeout for an entry that an unreachable operator keeps | Built (commit 6298af6d) and removed. With the old cluster stopped, the archive answered no read and copied no new entry, so those had no backup. Now the timeout only changes the order of the copy: the watermark stays before the hole. The cost is a rebuild of the index |
| Not logging at all | The file and the status messages would be as safe, in about 100 fewer lines. But the slots would not survive a restart, and the file could never be removed |

## Wrong guesses

- An operator under a declaration first pruned without limit, as before. It could so prune past the watermark after another had ended the declaration. Now only the leader extends a declaration, at each epoch end.
- The first archive of an exchange first had to start at position 1 until an epoch had ended. `ArchiveReportTest` failed, and any start counts again.

## Silence in other commands

`upgrade announce` skipped its check for release 0.1.0 if no new operator answered. `doctor --before-restart` approved any operator that did not answer. Both now refuse.
`host install` also reads silence as "the cluster has not started", which is safe: it does so only for a signing key that has never voted.

## Size

| Lines | Before | After |
| --- | --- | --- |
| The pin, with the logged state | 507 | 393 |
| Its released file and message formats, which were inline | | 101 |
| `EntryMerger` | 283 | 253 |
| Filling holes, which is new | | 466 |

## Tests

`LogCopierTest`, `HistoryIndexTest.coversAHoleThatIsFilledLater`, `ArchiveHoleTest` on real processes, `UpgradeChecksTest`, `DoctorTest`, `ArchivePinTest` and `ArchivePinModelTest`.

## An independent test

A model that wrote none of the above tried it on real processes. Its findings are model-labelled, and the fixes are its own.

| Finding | Fix |
| --- | --- |
| After a rollback, a lagging archive filled its hole with the abandoned entries of a disconnected one. That one later joined its own with the present history. Neither could index its log, and both refused every read | A fill first compares the entries on both sides of the hole. The later log time wins, and an archive drops its own back to the last registered checkpoint. An operator whose log time is too early for its position is not asked. A restore needs none of this, since it changes the history id |
| A new archive copied the log of one that starts after the first entry, and counted, but had no snapshot to execute it from. Without the first archive, the history had 0 of 200 trades, and named the gap. Every exchange with a retention gets there | `SnapshotFiller` copies the earliest snapshot of each range, and checks it against the registry |
| Under rules 5 the watermark file was no longer updated, although operators prune by a watermark before the log has it. In the restored model, a restart of all lost a declaration, and a current archive did not count | The file is written under all rules, at most once a second as in b9a7f895. Writing it only at a change of the mode or the epoch still failed seed 126 |
| `restore --archive` took the backup's watermark. The logged one was one entry before the restored log, so a current second archive did not count while the first was down | It takes the archive's watermark |

These worked unchanged: a fill of 20 MiB with a retention set, a kill between two of its segments, and two restores from one backup of a retired cluster with an archive that had no snapshot.
With the fixes, operators kept their log for a stopped archive after a handoff back to rules 4 and a restart of all. No entry expired in any run.

Two limits remain. An archive with abandoned entries before a hole serves them until a server that holds the present entry at that position answers.
A late fill rebuilds the whole index, so two archives that fill each other's holes refuse reads at the same time.
