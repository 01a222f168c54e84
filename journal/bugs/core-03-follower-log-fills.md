# core-03: A follower that the majority needs fills its log, and no checkpoint can free it

State: fixed.

An independent model tester found it on real processes.

**Symptom.** With one operator down, a follower with a smaller log volume than the leader stored entries up to its last byte. It could not store the
epoch end, so trading never resumed.

**Cause.** Admission, the early epoch end and the reserve in `Sequencer` look only at the leader's own log.

**Fix.** `PeerStatus` carries each operator's free bytes and budget. `ClusterLogSpace` subtracts what the leader has appended since a report, and the
leader applies every threshold to the lowest free share among itself and the followers that a majority needs. A follower outside the majority causes
no refusal, but gets an early epoch end so that it stays a spare. If its log fills anyway, it loads the next checkpoint, and does not wait until it is
twice the replay limit behind.

**Cost.** Two more fields in `PeerStatus`. One small log volume makes the whole cluster take checkpoints more often. A follower of an earlier release
reports no space, and counts as having enough.

**Tests.** `SmallLogVolumeTest.tradingResumesAfterARequiredFollowerRunsShortOfLogSpace`, `followerWithASmallVolumeStaysAbleToCompleteAMajority` and
`fullFollowerThatTheMajorityDoesNotNeedCausesNoRefusal`.

The load of a checkpoint by a full follower has no test: at the simulator's small replay limit, the leader names a target first. It was seen on real
processes, with a follower on 8 MiB that was paused for 20 s.
