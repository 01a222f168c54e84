# lead-snapshot-volume: An unreadable snapshot file prevents a start, and a failed write hides a forged checkpoint

State: fixed.

An independent model tester suspected both from the code, and unit tests showed them.

**Symptom.** One unreadable manifest or certificate, or a read-only snapshot volume, ended the operator at every start, so its log was missing as a
voter and as evidence. An operator that could not write a peer's certificate raised no alarm for a registered checkpoint that it had not computed.

**Cause.** The start let the `UncheckedIOException` of a read escape. `SnapshotAgent` updated the auditor's alarms after the write that threw.

**Fix.** The start reports such a file as damaged and goes on without it. It does not delete the file, because the error may be one of permissions or
of the mount. The alarms are updated whether or not a write fails.

**Cost.** None. An operator whose whole snapshot volume is unusable votes, but has a state only while its log reaches back to the genesis; it raises
alarms.

**Tests.** `CertificationTest.startsWithUnreadableFilesAndKeepsThem` and `CheckpointAlarmTest.reportsAForgedCheckpointWhileNoCertificateCanBeWritten`.
