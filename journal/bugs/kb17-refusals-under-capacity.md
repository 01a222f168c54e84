# kb17: Orders under capacity are refused with a majority up

State: open.

The [runs on many machines](../scale.md) found it.

**Symptom.** Requests were refused during a brief slowdown, with a cut-off gateway, with a capped, throttled or lost leader, and at a gateway's
restart. Some of the causes were removed then.

**Cause.** Overload control reacts to delay and backlog. It does not tell an excess of requests from a slow leader that is about to be replaced.

No further fix has been tried yet.

**Test.** `SlowOperatorTest.leaderWithACappedLinkCausesNoRefusal`, an expected failure. It covers the capped leader only.
