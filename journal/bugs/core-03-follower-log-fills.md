# core-03: A follower that the majority needs fills its log, and no checkpoint can free it

State: open.

An independent model tester found it on real processes.

**Symptom.** With one operator down, a follower with a smaller log volume than the leader stored entries up to its last byte. It could not store the
epoch end, so trading never resumed.

**Cause.** Admission, the early epoch end and the reserve in `Sequencer` look only at the leader's own log.

No fix has been tried yet.

**Test.** `SmallLogVolumeTest.tradingResumesAfterARequiredFollowerRunsShortOfLogSpace`, an expected failure. Its script passes if the leader's volume
is as small.
