# r6-core-lead-04: a gateway without `witness-v1` is a witness if `watermark.json` remains

State: fixed.

**Found by** a model tester who read the code. It was not shown on real processes.

**How it showed.** Such a gateway reported a watermark that lags by a second, and no adopted term.

**Cause.** Any watermark made a gateway a witness.

**Fix.** A state that starts without the witness file is [incomplete](r6-core-lead-05-empty-gateway-is-a-witness.md), whatever else the directory has.

**Cost.** After its first start on this release, a gateway of 4cf8e2c or 0.1.0 is no witness until a leader has answered it.

**Tests.** `WatermarkSyncerTest.isIncompleteWithOnlyTheLaggingJsonFile`.
