# kb17: Orders under capacity are refused with a majority up

State: open.

The [runs on many machines](../scale.md) found it.

**Symptom.** Requests were refused during a brief slowdown, with a cut-off gateway, with a capped, throttled or lost leader, and at a gateway's
restart. Some of the causes were removed then.

**Cause.** Overload control reacts to delay and backlog. It does not tell an excess of requests from a slow leader that is about to be replaced.

A trace of the test below shows the refusals from `max_queue_delay_ms`, 500 ms, until the handover, by which time requests have waited over 900 ms. A higher limit would therefore turn
refusals into unknown outcomes, which are worse for a trader. An earlier handover was not tried: handovers without a fault are [a bug already](kb18-false-no-majority.md).

**Test.** `SlowOperatorTest.leaderWithACappedLinkCausesNoRefusal`, an expected failure. It covers the capped leader only.

**Later.** The test passes with an [earlier transfer](../failure-detector.md). One of 20 seeds still has refusals, four of them.

A [brief slowdown](../overload.md#one-mechanism-and-no-refusal-for-a-slowdown) no longer counts as overload: `OverloadTest.refusesNothingForABriefSlowdownOfALightlyLoadedCluster`.
