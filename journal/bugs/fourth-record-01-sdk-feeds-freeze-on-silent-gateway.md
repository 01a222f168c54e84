# fourth-record-01: a subscriber keeps a frozen gateway for 15 s

State: open.

Found by an independent model tester.

**Symptom.** After SIGSTOP of its gateway, a client without requests kept a stale book for 14 s, with no notice.

**Cause.** Only requests and reads started `responseTimeoutMs`, and a frozen gateway sends no `CutOff`.

**Failed attempt.** A connection with a subscription sent a probe after half of `responseTimeoutMs` without a frame or a delivery, and called `onCutOff` and moved if no frame followed in `responseTimeoutMs`. On real processes the notice came after 2.1 s. But `MarketChangeTest.placesAnOrderInTheMarketThatNowHasTheSymbol`, `StreamDeliveryTest.closesStalledStreamsAndKeepsQuietOnes` and `ClientCompatibilityTest.repeatsALoginWhileTheKeyHasASession` failed, possibly because their scripted gateway cannot answer an empty query. The change was undone before the cause was established.

**Test.** `SubscriptionTest.subscriberReportsAndReplacesASilentGateway`, an expected failure.
