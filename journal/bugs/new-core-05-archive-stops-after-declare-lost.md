# new-core-05: the archive stores nothing after declare-lost with a rolled-back log

State: fixed.

An independent model tester put back an old copy of one operator's log volume, kept its snapshots, and ran `declare-lost` for the missing
operator. Trading and checkpoints resumed from the registered snapshot. The archive stayed at its old end, the operators raised their alarm
for it, and `restore` refused it as a source.

The archive held entries of the lost history, and the operators' logs started after the checkpoint, so no common entry was left to compare.
Each step of the search then waited 30 s for the operator that was down, in case that one had the entry.

When the entry to compare is pruned, the archive now asks the registry for the last entry that a checkpoint confirms, and continues after it.
That loses nothing, so it waits for no operator. It also ends the needless hole of an archive that stopped exactly at the start of the operators'
logs. If no confirmed entry is late enough, the search waits once, and not at each step.

Cost: none, except that an archive waits for the registry, for up to `hole_timeout_ms`, before it accepts a hole.

`LogCopierTest.followsAPrunedLogWhileAnOperatorIsUnreachable` shows it.
