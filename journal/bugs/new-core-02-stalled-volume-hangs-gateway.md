# new-core-02: a stalled data volume hangs the whole gateway

State: fixed.

The first fix of [kb02](kb02-old-disk-trusted-after-timeout.md) caused it. An independent model tester froze a gateway's data volume
for 10 s, and no request got an answer meanwhile.

The shards wrote their watermarks to a mapped file in that directory. After a writeback, the next store is a page fault that waits
for the file system. The mapping moved to `/dev/shm`. The final fix of kb02 removed it: a thread of its own syncs the watermark, and no shard touches the data directory.

The rewrite dropped the code that reads a restore's marker, and its test, so a restore of only a majority did not trade. Two testers found that,
and both are back.

The cost: since kb02's final fix, a gateway with a stalled volume acknowledges nothing. It answers in time, and sends its clients to another gateway.
`ReleaseGateTest.actsAsCutOffWhileItsDiskStallsAndServesAgainAfterwards` and `GatewayDiskTest` show it.
The tester's script has one gateway and measures the gap in acknowledgments, so it reports the bug again. Its log shows the difference: in the 10 s of the freeze, 1,905 requests were refused and 111 reported
unknown, `/health` answered 503, and trading resumed at the thaw.
