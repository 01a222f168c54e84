# kb18: Slow operators are reported as a lost majority

State: open.

The [runs on many machines](../scale.md) found it.

**Symptom.** With a saturated network or starved CPUs, clients got `NO_MAJORITY` and the leader changed, although all operators were up and connected.

**Cause.** Gateways and followers judge by timeouts, and a long delay looks like a failure. A separate control link removed the case in which the
status waited behind results.

No further fix has been tried yet.

**Test.** `SlowOperatorTest.starvedOperatorsAreNotReportedAsALostMajority`, an expected failure. It covers the refusal on starved CPUs only.
