# kb18: Slow operators are reported as a lost majority

State: open.

The [runs on many machines](../scale.md) found it.

**Symptom.** With a saturated network or starved CPUs, clients got `NO_MAJORITY` and the leader changed, although all operators were up and connected.

**Cause.** Gateways and followers judge by timeouts, and a long delay looks like a failure. A separate control link removed the case in which the
status waited behind results.

**Fixed: elections.** An operator in an election among a connected majority now reports that to the gateways, as an elected leader does, so the refusal is `OVERLOADED`. A leader also
stopped reporting it from the announcement of a handoff on; now it does only after `SEAL`. A follower reports nothing, so a gateway that misses only the leader still sends its clients away.

**What remains.** A gateway that hears no leader and no election for 400 ms has received the same bytes whether the operators are paused or lost. P10 requires its answer
within 1 s. A trace of the test below showed just that: a leader that was silent for 400 ms, and followers that waited for it on a raised timeout.

**Failed attempt.** Naming `NO_MAJORITY` only after 800 ms of silence did not make that test pass, and broke `OutcomeTest` for an isolated leader, so it was undone. A gateway could also wait for the
operators' raised timeout. That would keep clients at a half-connected gateway for up to 3 s, and would not cover the first pause, so it was not built.

**Cost.** After a real loss of the majority, the remaining operator reports an election for up to 50 ms and one election timeout.

**Tests.** `SlowOperatorTest.slowElectionIsNotReportedAsALostMajority` and `operatorsWithoutLinksToEachOtherAreReportedAsALostMajority`. `starvedOperatorsAreNotReportedAsALostMajority` is the expected failure.

**Later.** The test passes with a [failure detector in the gateway](../failure-detector.md). A first pause of 800 ms is still reported as `NO_MAJORITY`.
