# core-07: An accepted `max_payload_bytes` lets one valid frame stop a majority

State: fixed.

An independent model tester found it on real processes.

**Symptom.** With `max_payload_bytes = 16384`, one frame of 256 orders ended the leader with exit code 70, and its resend ended the next one.

**Cause.** An entry can hold `max_batch_bytes` plus an input list of 64 KiB. Nothing compares that with `max_payload_bytes`, and
`SegmentedLog.tryAppend` throws.

**Fix.** The leader closes an entry before its inputs would exceed 64 KiB, the size of the largest list, whatever `max_batch_bytes` is. So the largest
entry is a constant, and operators with different settings can hold each other's entries. An operator raises `max_payload_bytes` and `cache_bytes` to
that size, and refuses to start only if `segment_bytes` is under 72 KiB. Refusing a small `max_payload_bytes` was rejected, because released
deployments run with 65,536.

The accepted ranges of the other settings of all servers were read against their uses:

| Setting | Finding |
| --- | --- |
| `pipeline_slot_count`, `hash_history_count` | Values up to 2^30 ended the start with an overflow or without memory. The limits are now 2^20 and 2^24, with an error that names the key |
| `max_link_queue_bytes` | At 1 MiB it was below the 4 MiB that replication keeps in flight, so a slow link between operators was closed for no fault. Those links now get at least 8 MiB |
| The others of `[operator]`, `[log]`, `[snapshot]`, `[gateway]`, `[web]` and `[archive]` | No value was found that stops a server. Extreme ones cause explicit refusals or slow service |

A cluster with most keys at their lowest values, and one with most at their highest, each traded at 500 requests a second through the loss of the
leader's disk. A first version refused small segments in `backup` and `restore` too, which their tests showed.

**Cost.** `max_batch_bytes` above 64 KiB has no further effect.

**Tests.** `FatalInputTest.fullFrameOfOrdersStopsNoOperatorWithASmallMaxPayload`, `InputQueueTest` and `SettingsRangeTest`. The limit of the links has
no test.
