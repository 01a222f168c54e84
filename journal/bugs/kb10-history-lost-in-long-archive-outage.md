# kb10: history is lost for good while all archives are down

State: open. The reported case is fixed.

The manual had three limits, and an independent model tester showed the first on real processes.

An archive that skipped a release, or lost `index/` and `index-checkpoints/`, could not index the entries under older rules.
Every release now runs all released rules, so both cases rebuild from the log.

The third: when all archives were down until under 20% of the log's budget was free, the operators pruned, and the history got a marked gap.
They now never prune an entry that no complete archive has. The log's ordinary thresholds then refuse new orders, and much later cancels.

The pin used to be judged by epoch, against the latest certified one. That alone would never free a log in which only epoch ends are appended,
because each is certified before the archive has reported it. So the pin also has a log index, up to which a short log is pruned.

`lucerna declare-lost archives` gives the history up without a restart. The operators save that, and wait again only for an archive that has
reached their log. An archive that returns first reports its old position and only then records its hole, so counting that first report would
have blocked the operators a second time.

The first version also held a standby's log without limit, which was [found-state-03](found-state-03-archive-pin-fills-standby-log.md).

Cost: availability. An archive outage that outlasts `max_bytes` stops new orders, and in the end cancels and liquidations, until an archive has
caught up or the administrator acts. The alarm comes after 15 s. `LossDeclaration` has one more field.

`ArchiveOutageTest` and `ArchivePinTest.declarationOutlivesARestartAndEndsWhenAnArchiveIsCurrent` show it.
`ArchiveOutageTest.majorityAcceptsOrdersWhileAllArchivesAreDown` is an expected failure for the refused orders.
