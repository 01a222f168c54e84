# core-07: An accepted `max_payload_bytes` lets one valid frame stop a majority

State: open.

An independent model tester found it on real processes.

**Symptom.** With `max_payload_bytes = 16384`, one frame of 256 orders ended the leader with exit code 70, and its resend ended the next one.

**Cause.** An entry can hold `max_batch_bytes` plus an input list of 64 KiB. Nothing compares that with `max_payload_bytes`, and
`SegmentedLog.tryAppend` throws.

No fix has been tried yet.

**Test.** `FatalInputTest.fullFrameOfOrdersStopsNoOperatorWithASmallMaxPayload`, an expected failure. Its script passes with 65,536 bytes. A fix that
rejects the setting at the start needs a test of that instead.
