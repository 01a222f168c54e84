# `watchBook` of an unlisted market ends an accepted subscription

State: fixed.

**Found by** a model tester.

**How it showed.** The listener of a running `subscribe` got `onSubscription(false)`.

**Cause.** A rejected book query was reported to all consumers as a rejection of the stream.

**Fix.** While the stream is subscribed, only the book fails.

**Cost.** None.

**Test.** `StreamConsumersTest.keepsASubscriptionWhenTheBookOfItsUnlistedMarketFails`.
