# core-01: One operator without a state keeps a healthy majority from electing a leader

State: fixed.

An independent model tester found it on real processes.

**Symptom.** After a power loss of all operators, with one gateway still down, the operator with the longest log could not load a state. The two
healthy ones elected nobody until it was stopped.

**Cause.** In `Recovery`, every peer with an intact log raises the vote floor, so only the longest log can lead. `Electability` keeps that operator
from campaigning while it has no state.

**Fix.** An operator without a state campaigns once it has had no leader for 5 election timeouts while a majority of the others report a state. As the
interim leader it takes no orders. It replicates its log, and hands over when the first entry of its term is committed, which satisfies every floor.
Leaving that operator out of the floor was rejected: with a gateway missing, its log may be the only copy of acknowledged entries.

An operator that has had no state for 5 s raises an alarm, and the leader no longer counts it as a spare. A leader that resigns, or whose disk stalls,
prefers a successor that reports that it can lead; it used to choose by the length of the log alone, each time the same one without a state.

**Cost.** The election takes 5 timeouts and one handover longer in this case. `PeerStatus` has the new field `hasState`.

**Tests.** `MissingStateTest.majorityElectsALeaderWhileTheLongestLogHasNoState`, `majorityElectsALeaderInTheFirstEpochWhileTheLongestLogHasNoState`
and `ElectionTest.resigningLeaderPrefersAnElectableSuccessor`.
