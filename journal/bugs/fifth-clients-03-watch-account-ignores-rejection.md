# fifth-clients-03: `watchAccount` stays silent after its subscription is rejected

State: fixed.

Found by an independent model tester, on real processes.

**How it showed.** The account was at its limit of 1,000 streams at a gateway. A stream that started there, or moved there at a failover, delivered no event and
no notice, even after the other sessions had closed.

**Cause.** Only the session's listener learned of the rejection, and nothing subscribed again.

**Fix.** The stream reports each rejection with `onDelay`, and subscribes again after 1 s, from its next event. Throwing from `watchAccount` was not chosen,
because it would not cover the failover.

**Cost.** One `Subscribe` a second while it is rejected. Between two attempts there is no subscription, so `ExchangeSession.unsubscribe` does not end the
stream then; closing the session does.

**Test.** `StreamConsumersTest.repeatsARejectedSubscription` and `resumesEveryStreamAfterARejectionAtTheNextGateway`.
