# core-09: The loss of the oldest log file goes undetected

State: open.

An independent model tester found it on real processes.

**Symptom.** A follower that had lost its oldest log file voted and replicated, but had no state until the next checkpoint, and raised no alarm. The
loss of another operator then stopped trading.

**Cause.** `LogScanner` takes the first file as the start of a pruned log, and does not check that the log reaches back to the newest certified
snapshot.

No fix has been tried yet.

**Test.** `SegmentedLogTest.reportsAMissingOldestSegmentAsDamage`, an expected failure.
