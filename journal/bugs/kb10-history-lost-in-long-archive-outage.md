# kb10: history is lost for good while all archives are down

State: open.

The manual had three limits, and an independent model tester showed the first on real processes.

An archive that skipped a release, or lost `index/` and `index-checkpoints/`, could not index the entries under older rules.
Every release now runs all released rules, so both cases rebuild from the log.

The third remains: when all archives are down until under 20% of the log's budget is free, the operators prune, and the history
gets a marked gap. The fix to try is to keep the pin and refuse orders instead. It was not made yet, because a log that then
fills also stops cancels, at 4%, and liquidations, at 2%, with positions open; and followers with a full log cannot free it. Both
need a design first. `ArchiveOutageTest` is the expected failure.
