# found-late-05: a follower on a full volume loads a checkpoint but frees no space

State: fixed.

**Found by** an independent model tester, with segments of 256 KiB on a volume of 8 MiB. Keeping the log for an archive that is down exposes it.

**Symptom.** After the archive's return the follower loads a checkpoint, and still reports no free byte, also after a restart. If the other follower is down, trading stays stopped.
It was not shown with the default segments.

**Cause.** A reset needs a new segment before it recycles the old ones. The two reserved segments were gone, because the free space counted pending entries by their size alone,
and not the ends of segments that they leave unused. Another file on the volume can take the reserve too.

**Fix.** An append counts pending bytes twice, which bounds those ends. A reset also first prunes the committed entries, which its snapshot covers, and their segments are recycled without
waiting for the new header. Uncommitted entries stay until then: as the base of a log they would count as committed after a crash.

**Cost.** A nearly full log takes a burst in smaller steps.

**Tests.** `SegmentedLogTest.resetFreesAVolumeThatABurstHasFilled` and `resetOfAPrunedLogFreesAVolumeWithoutASpareSegment`.
