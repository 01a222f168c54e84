# r6-k09: one archive releases the operators' log

State: fixed.

**Found by** a model tester, on real processes. It was a stated limit.

**How it showed.** One of two archives was stopped for 30 s, and the other then lost its disk. The history lacked an order, and had a gap of 42 s.

**Cause.** The watermark advanced once any complete archive had an entry, and nothing else kept the log.

**Fix.** `SecondCopyPin` keeps an entry until two archives of the manifest have it, and raises an alarm after 15 s. An archive with a hole counts once it has copied what the other holds.
The pin also keeps a peer's snapshot from replacing a restarted operator's log. An operator ignores it while under 20% of its log is free, so a lost site stops no order, and the alarm then says that one disk holds the history.
Operators pass the position on in `PeerStatus`; without that, each restart would wait for the log, because no archive reports to an operator that recovers. `upgrade retire` had the same mistake, and now needs two archives too.

**Cost.** While an archive is down, the log fills to 80% of its budget between prunings, and a restarted operator fetches the missing entries before it loads a snapshot. An upgrade's old cluster cannot be retired until that archive returns or is removed.
Operators need the new bundle after `add-archive`. What a full log has released has one copy until the second archive returns.

**Rejected.** Advancing the shared position when one operator is short of space: a small volume would make all operators prune.

**Tests.** `SecondArchiveTest`, `SecondCopyPinTest` and `UpgradeChecksTest.retiresAClusterOnlyOnceTwoOfSeveralArchivesHaveItsEntries`.
Two tests of `ArchiveHoleTest` needed the operators to prune without a stopped archive. That archive is now absent from the manifest for that time; their assertions are unchanged.
