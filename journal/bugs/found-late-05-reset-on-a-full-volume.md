# found-late-05: a follower on a full volume loads a checkpoint but frees no space

State: open.

**Found by** an independent model tester, with segments of 256 KiB on a volume of 8 MiB. Keeping the log for an archive that is down exposes it.

**Symptom.** After the archive's return the follower loads a checkpoint, and still reports no free byte, also after a restart. If the other follower is down, trading stays stopped.
It was not shown with the default segments.

**Cause.** A reset needs a new segment before it recycles the old ones. The two reserved segments are gone, probably because the free space counts pending entries by their size alone,
and not the ends of segments that they leave unused. A burst of large entries shows the same effect in the storage module alone.

No fix has been tried yet. `tryAppend` could count pending bytes twice, which bounds those ends.

**Test.** `SegmentedLogTest.resetFreesAVolumeThatABurstHasFilled` is the expected failure.
