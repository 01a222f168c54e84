# The rebuild of an archive's index never ends while a flush takes over 1 s

State: fixed, by undoing [the second index](r6-k47-index-rebuild-refuses-reads.md). Its test went with it. The cost is that reads are refused during a rebuild again.

**Found by** a model tester, on real processes. It is a regression.

**How it showed.** With syncs of 550 ms, reads still had the gap of a filled hole after 40 s, without an alarm. The index was replaced 0.4 s after the delay ended.

**Cause.** `IndexRebuilder.advanceRebuild` takes the final step only after a background step of under 1 s, and each ends with a flush.

**Possible fix, not tried.** Take the final step once the lag no longer falls, and raise an alarm during a rebuild. Omitting the flush of a short step would cover only slow disks.
