# fourth-record-03: fills arrive as account events

State: fixed.

Found by an independent model tester.

**Symptom.** With `ACCOUNT` and `FILLS` on one session, other accounts' fills arrived as `ACCOUNT` events.

**Cause.** A `FillEvent` does not name its feed, and nothing enforced that a session takes only one of the two.

**Fix.** The second subscription throws `IllegalStateException` and has no effect.

**Cost.** A program that needs both feeds uses two sessions.

**Tests.** `SubscriptionTest.refusesTheOtherPrivateFeedUntilTheFirstEnds`.
