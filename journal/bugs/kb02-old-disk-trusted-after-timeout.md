# kb02: an old disk is trusted after a timeout

State: fixed.

The limit was in the manual. An independent model tester then showed it on real processes: five acknowledged orders were
missing after one holder stopped, the other came back with an old disk, and the gateway that had released them was down.

## Causes and fixes

| Cause | Fix | Test |
| --- | --- | --- |
| Recovery ended after 2 s with a majority alone | It ends only with the answers of all peers or all gateways. An alarm names the missing servers, and `lucerna declare-lost` gives one up | `RecoveryTest`, `RecoveryEvidenceTest.waitsWhileTheWitnessesAreDown`, `OutageRunbookTest` |
| A killed gateway forgot up to 1.1 s of releases, and all adopted terms and notices of a standby cluster | Nothing leaves a gateway before its disk covers it; see below | `killedGatewaysRememberWhatTheyReleased`, `gatewaysRememberWhatTheyReleasedJustBeforeAPowerLoss`, `ReleaseGateTest`, `WatermarkSyncerTest`, `GatewayDiskTest` |
| A gateway with an empty disk answered "nothing released" | Its answer counts only after it has followed a leader, which first tells it the commit index | `gatewaysWithEmptyDisksAreNoWitnesses` |
| The query's term came from the wall clock | The first round waits for the same evidence, and the term is 2^24 above the highest one found | `queryTermExceedsForgottenVotesAfterTheClockMovedBack` |
| A snapshot was signed without a witness after 250 ms | It waits for a gateway's confirmation, to this operator or a peer, or until every operator holds the entry | `signsNoCheckpointThatOnlyABareMajorityKnows`, `operatorWithoutGatewaysSignsWhatAPeersGatewayWitnessed` |

The simulator now combines rollbacks with gateway kills, power losses, pauses, drains and partitions, and with clock jumps.

## Cost

- A majority that restarts while an operator and a gateway are both missing refuses orders until one returns or is declared
  lost. An operator or gateway with an empty disk counts as missing.
- No checkpoint is signed while an operator and all gateways are missing.
- Every result, event and read waits for one or two syncs of its gateway's disk, in series after the operators' sync, and an event for those of each relay too. A busy gateway
  writes 4 KiB back to back, which slows the logs that share its disk. A history read can take one more round trip to the leader.
- On a quiet host the reference workload's p99 rose from 1.06 to 2.96 ms, and its median from 0.55 to 1.48 ms, in [one run each](../../docs/performance.md#the-reference-workload) with all other fixes. That misses the required 1.1 ms.
- A gateway whose disk stalls or fails serves nobody, and is no witness. Its clients get `CutOff` after 300 ms and `NO_MAJORITY` after 800 ms.
- `PeerStatus` has four more fields, and `LossDeclaration` is a new message. Gateways have the new file `witness-v1`.

## The sync before each release

The first fix wrote to a page in `/dev/shm`, which survives the process but not the host, and synced once a second. Take two histories in which all servers lose power and one operator stays away. In one, a disk also loses its last
second; in the other, nothing was acknowledged in that second. The surviving servers hold the same bytes in both. So the
exchange must either refuse in both, although it has to resume by itself in the second, or a gateway must sync before each
release. That adds a second sync in series to every acknowledgment.

A prototype gave each shard a file of one sector, which it wrote with `O_DSYNC` once in each duty cycle, before it flushed its answers. It ran alternately with its
parent 5823f2c6 on 32 otherwise idle cores with one shared disk, on `reference.toml` with a warm-up of 20 s and a peak of 25 s. Neither refused a request.

| Build | p50 in three runs, ms | p99 in three runs, ms |
| --- | --- | --- |
| Without the sync | 0.72, 0.65, 0.58 | 3.17, 1.30, 1.13 |
| With it | 2.61, 2.69, 2.08 | 5.50, 5.50, 4.42 |

The prototype did not read the files at a start, nor hold back feeds that bypass that flush, and a stalled disk would have hung its gateway, which is
[new-core-02](new-core-02-stalled-volume-hangs-gateway.md) again. The fix that replaced it has these parts:

- `ReleaseGate` holds the operators' frames, and not the clients'. All that a client can learn arrives in four kinds of frame, so one queue gates every path, and the rest of
  the shard sees only a longer network delay. A status overtakes the queue: a late probe reply would make the leader hand over.
- One thread syncs for all shards, with one write in flight. It overwrites one block, because a rename waits for the file system's journal.
- A witness reply waits for the sync too. Otherwise a gateway could forget a term that it had promised to keep.
- Two paths named no log entry, even for the old watermark. An archive's reply now waits for a reply of the leader that covers its position, and an operator sends its entry before each `StreamStart`.
- After the hold timeout without a sync, a shard closes all its links. Keeping them was rejected: the leader would go on hearing the gateway, and so would neither end its sessions nor start the
  grace period after an outage.
- The simulator runs the same gate, with a disk as slow as the operators'. It used to sync every 200 ms, against 1 s in production.

| Cheaper design | Why not |
| --- | --- |
| Sync a ceiling ahead of the releases | After a power loss the gateway knows only a range, which is the refusal in both histories |
| Sync the entry's index while the operators sync the entry | That entry may never commit, and a recovery would wait for it |
| Skip the sync when every operator has the entry | It makes each answer wait for the slowest operator, and a second rolled-back disk defeats it |

## Wrong turns

- Repeating the query whenever a witness reports a higher term would let two recovering operators outbid each other without
  end. Asking the witnesses before choosing the term needs no repeat.
- Counting a peer with an empty disk as evidence kept `nodeWithLostDiskElectsNobody` unchanged, but lost orders silently when
  the other holder's disk was old. That test now also needs the witness before the cluster resumes, and asserts the wait.
- `majorityWithoutWitnessRecoversAfterTimeoutWithAlarm` asserted the bug. Its replacement asserts the wait and the declaration.
- The first version put an adopted term of 0 into a map that uses 0 for "absent", and a restarted gateway stopped. The
  simulator found it.
