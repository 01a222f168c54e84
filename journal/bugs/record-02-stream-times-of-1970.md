# record-02: market streams carry times in January 1970

State: fixed.

Found by an independent model tester.

**How it showed.** For up to 5 s after a gateway had started without a leader, `E` and `T` counted from 0.

**Cause.** Events were stamped with the observer session's estimate of log time. That session logs in without a leader, when the
gateway's estimate is 0, and only a heartbeat corrects it.

**Fix.** `E`, the `T` of book events and the ticker's period come from the gateway's clock, as they do in REST replies. A trade's `T`
is still its log time.

**Cost.** Those times now differ from log time by the error of the gateway's clock.

**Test.** `StreamDeliveryTest.stampsEventsWithThePresentTimeBeforeTheGatewayKnowsTheLogTime`.
