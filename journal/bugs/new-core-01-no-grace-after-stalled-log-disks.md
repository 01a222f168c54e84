# new-core-01: An outage through stalled log disks starts no grace period

State: open.

An independent model tester found it on real processes.

**Symptom.** The followers' log disks stalled for 15 s, and every attempt to close a position was refused. The next price report liquidated the
solvent account, which kept 9 of its 400.

**Cause.** The leader keeps appending an empty batch every 500 ms, up to 64, and they commit after the stall. So `OutageGrace` sees neither a gap nor
a lost shard. The log does not record that requests were refused; by the code, a nearly full log has the same effect.

No fix has been tried yet.

**Test.** `OutageGraceTest.outageThroughStalledLogDisksStartsTheGracePeriod`, an expected failure. Its script passes if the followers are paused
instead.
