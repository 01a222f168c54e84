# kb18: Slow operators are reported as a lost majority

State: open.

The [runs on many machines](../scale.md) found it.

**Symptom.** With a saturated network or starved CPUs, clients got `NO_MAJORITY` and the leader changed, although all operators were up and connected.

**Cause.** Gateways and followers judge by timeouts, and a long delay looks like a failure. A separate control link removed the case in which the
status waited behind results.

**Why the refusal stays.** P10 requires an answer within 1 s while there is no majority. A gateway that has heard no leader for that long has received the same bytes whether
the operators are paused or lost, so it must refuse in both cases. Only the reason is open to a fix. Naming `OVERLOADED` whenever a follower answers was rejected on paper: the SDK leaves
a half-connected gateway because of `NO_MAJORITY`. Followers could report their raised election timeout instead; that has not been tried.

**Test.** `SlowOperatorTest.starvedOperatorsAreNotReportedAsALostMajority`, an expected failure. It covers the refusal on starved CPUs only.
