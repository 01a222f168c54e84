# core-01: One operator without a state keeps a healthy majority from electing a leader

State: open.

An independent model tester found it on real processes.

**Symptom.** After a power loss of all operators, with one gateway still down, the operator with the longest log could not load a state. The two
healthy ones elected nobody until it was stopped.

**Cause.** In `Recovery`, every peer with an intact log raises the vote floor, so only the longest log can lead. `Electability` keeps that operator
from campaigning while it has no state.

No fix has been tried yet.

**Test.** `MissingStateTest.majorityElectsALeaderWhileTheLongestLogHasNoState`, an expected failure. Its script passes if the snapshot disk works.
