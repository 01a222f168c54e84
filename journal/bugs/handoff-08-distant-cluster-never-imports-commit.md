# handoff-08: A distant cluster never imports `COMMIT`

State: fixed.

**Found by** an independent model tester.

**Symptom.** With a round trip of 50 ms between the clusters and no fault, blue retired, and green stayed one entry behind. Every
order was refused.

**Cause.** During an announcement `LogImporter` left a source after 25 ms of silence, and dropped the replies to the earlier
request. Above that round trip no reply ever counted.

**Fix.** Each source has its own stream. After a stall the importer asks one more source and leaves the earlier requests open. The
first to answer continues alone. Once all are asked, it repeats a request after 500 ms, and that timeout doubles with each round.
Backoff alone was rejected: doubling from 25 ms across five sources spends most of the permitted gap.

**The same mistake elsewhere.** `ChunkFetcher` dropped a snapshot chunk that arrived after its request had moved to another peer, which
happens after 100 ms. It now takes any chunk with the right hash. The archive is in [handoff-01](handoff-01-archive-stalls-at-commit.md).
The manifest request, the archive's snapshot download and `BacklogDownload` already rotate or fall back.

**Wrong guess.** I expected a whole snapshot download to stall at round trips of 150 and 300 ms, and in the simulator it did not: when all
peers are busy, all count as stalled and no request moves. It takes an idle peer, as in the repair of one chunk.

**Cost.** After a stall several sources may each send one window of entries.

**Tests.** `HandoffNetworkTest.greenImportsCommitFromAnyOperatorThatExportsIt`,
`SnapshotRestoreTest.acceptsAChunkThatArrivesAfterItWasRequestedFromAnotherPeer`.
