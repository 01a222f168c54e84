# new-record-03: A snapshot download discards replies that take over 100 ms

State: fixed.

**Found by** an independent model tester, on real processes with a round trip of 180 ms. The last chunks of a download, and the repair
of one chunk, never arrived.

It is the mistake in `ChunkFetcher` that [handoff-08](handoff-08-distant-cluster-never-imports-commit.md) describes, with its fix and its test.
