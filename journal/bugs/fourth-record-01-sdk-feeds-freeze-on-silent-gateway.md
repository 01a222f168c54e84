# fourth-record-01: a subscriber keeps a frozen gateway for 15 s

State: fixed.

Found by an independent model tester.

**Symptom.** After SIGSTOP of its gateway, a client without requests kept a stale book for 14 s, with no notice.

**Cause.** Only requests and reads started `responseTimeoutMs`, and a frozen gateway sends no `CutOff`.

**Failed attempt.** A connection with a subscription sent a probe after half of `responseTimeoutMs` without a frame or a delivery, and called `onCutOff` and moved if no frame followed in `responseTimeoutMs`. On real processes the notice came after 2.1 s. But `MarketChangeTest.placesAnOrderInTheMarketThatNowHasTheSymbol`, `StreamDeliveryTest.closesStalledStreamsAndKeepsQuietOnes` and `ClientCompatibilityTest.repeatsALoginWhileTheKeyHasASession` failed, possibly because their scripted gateway cannot answer an empty query. The change was undone before the cause was established.

**Fix.** The same probe, but an unanswered one counts as a `CutOff` notice: the session reports it twice a second and keeps its link until another gateway accepts the login. So a slow gateway causes no disconnect. On real processes, both connections of an idle subscriber moved 2.1 s after SIGSTOP, without `onDisconnect`. The web API's scripted gateway now rejects an empty query as the real one does, and the three tests pass unchanged.

**Wrong guess.** Counting only received frames, and not deliveries from the backlog, reported a stall to a listener that was still getting events, which `SlowListenerTest` showed.

**Cost.** One small frame a second in each direction on an idle connection with a subscription. It does not count toward the rate limit.

**Test.** `SubscriptionTest.subscriberReportsAndReplacesASilentGateway`, which now answers the second gateway's login before it expects the first link to be closed; `subscriberKeepsASilentGatewayWhileNoOtherAcceptsItsLogin`, `subscriberKeepsAGatewayThatAnswersProbes`.
