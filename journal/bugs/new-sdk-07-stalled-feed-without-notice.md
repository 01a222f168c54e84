# new-sdk-07: the SDK's listener gets no notice of a stalled feed

State: fixed.

A lead of an independent model tester, reproduced in a unit test.

**How it showed.** If no other gateway accepts the login, a session with cancel-on-disconnect stays on a stalled feed, and no callback
says so. The same held for the `MARKET` streams of every session, because the listener is not told of the market data connection's disconnects.

**Cause.** The SDK used `CutOff` only to look for another gateway. Since new-sdk-04, a gateway does not close such a connection.

**Fix.** `SessionListener.onCutOff` reports each notice of either connection.

**Rejected.** Calling `onDisconnect`: a program would wait for an `onLogin` that never comes if the feed recovers.

**Cost.** A program must implement the new callback to get the notice. No event is lost without it.

**Test.** `SubscriptionTest.reportsTheCutOffNoticesOfBothConnections`.
