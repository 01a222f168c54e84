# kb02: an old disk is trusted after a timeout

State: open. Every case is fixed except a power loss of the witnessing gateways' hosts.

The limit was in the manual. An independent model tester then showed it on real processes: five acknowledged orders were
missing after one holder stopped, the other came back with an old disk, and the gateway that had released them was down.

## Causes and fixes

| Cause | Fix | Test |
| --- | --- | --- |
| Recovery ended after 2 s with a majority alone | It ends only with the answers of all peers or all gateways. An alarm names the missing servers, and `lucerna declare-lost` gives one up | `RecoveryTest`, `RecoveryEvidenceTest.waitsWhileTheWitnessesAreDown`, `OutageRunbookTest` |
| A killed gateway forgot up to 1.1 s of releases, and all adopted terms and notices of a standby cluster | Each shard writes to shared memory before it releases | `killedGatewaysRememberWhatTheyReleased`, `RegistryClusterDirectoryTest` |
| A gateway with an empty disk answered "nothing released" | Its answer counts only after it has followed a leader, which first tells it the commit index | `gatewaysWithEmptyDisksAreNoWitnesses` |
| The query's term came from the wall clock | The first round waits for the same evidence, and the term is 2^24 above the highest one found | `queryTermExceedsForgottenVotesAfterTheClockMovedBack` |
| A snapshot was signed without a witness after 250 ms | It waits for a gateway's confirmation, to this operator or a peer, or until every operator holds the entry | `signsNoCheckpointThatOnlyABareMajorityKnows`, `operatorWithoutGatewaysSignsWhatAPeersGatewayWitnessed` |

The simulator now combines rollbacks with gateway kills, pauses, drains and partitions, and with clock jumps.

## Cost

- A majority that restarts while an operator and a gateway are both missing refuses orders until one returns or is declared
  lost. An operator or gateway with an empty disk counts as missing.
- No checkpoint is signed while an operator and all gateways are missing.
- Five stores to a mapped page for each frame of outputs that advances a shard's watermark.
- `PeerStatus` has four more fields, and `LossDeclaration` is a new message. Gateways have the new file `witness.json`, and need `/dev/shm`.

## What remains

The mapped page survives the process, but not the host, or a container with its own `/dev/shm`. After a power loss a gateway knows what it had synced, up to 1 s
earlier. Take two histories in which all servers lose power and one operator stays away. In one, a disk also loses its last
second; in the other, nothing was acknowledged in that second. The surviving servers hold the same bytes in both. So the
exchange must either refuse in both, although it has to resume by itself in the second, or a gateway must sync before each
release. That adds a second sync in series to every acknowledgment.

A prototype gave each shard a file of one sector, which it wrote with `O_DSYNC` once in each duty cycle, before it flushed its answers. It ran alternately with its
parent 5823f2c6 on 32 otherwise idle cores with one shared disk, on `reference.toml` with a warm-up of 20 s and a peak of 25 s. Neither refused a request.

| Build | p50 in three runs, ms | p99 in three runs, ms |
| --- | --- | --- |
| Without the sync | 0.72, 0.65, 0.58 | 3.17, 1.30, 1.13 |
| With it | 2.61, 2.69, 2.08 | 5.50, 5.50, 4.42 |

So a fix is possible, at about four times the latency. The prototype is not one yet. It did not read the files at a start, nor hold back feeds that bypass that flush, and
a stalled disk would hang its gateway, which is [new-core-02](new-core-02-stalled-volume-hangs-gateway.md) again. A complete version must queue the operators' frames while another thread syncs, and
must turn clients away while its disk stalls.

`gatewaysRememberWhatTheyReleasedJustBeforeAPowerLoss` is the expected failure.

## Wrong turns

- Repeating the query whenever a witness reports a higher term would let two recovering operators outbid each other without
  end. Asking the witnesses before choosing the term needs no repeat.
- Counting a peer with an empty disk as evidence kept `nodeWithLostDiskElectsNobody` unchanged, but lost orders silently when
  the other holder's disk was old. That test now also needs the witness before the cluster resumes, and asserts the wait.
- `majorityWithoutWitnessRecoversAfterTimeoutWithAlarm` asserted the bug. Its replacement asserts the wait and the declaration.
- The first version put an adopted term of 0 into a map that uses 0 for "absent", and a restarted gateway stopped. The
  simulator found it.
