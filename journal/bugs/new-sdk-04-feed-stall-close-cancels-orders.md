# new-sdk-04: the close of a stalled feed cancels a session's orders

State: fixed.

Found by an independent model tester. A regression of the fix of clients-08, never released.

**How it showed.** After 16 s without a majority and with one silent gateway, subscribed sessions at the healthy gateway lost their orders.

**Cause.** `FeedStallMonitor` closed their connections after 10 s. The grace period ended while the SDK tried the silent gateway.

**Fix.** A connection with `cancelOnDisconnect` is never closed for a stalled feed. It keeps getting `CutOff`.

**Cost.** Such a client stays on the stalled feed if it ignores `CutOff`. The SDK moves when another gateway accepts its login.

**Test.** `FeedContinuityTest.notifiesButNeverClosesAStalledSubscriberWithCancelOnDisconnect`. Its first version did not complete the
login and failed for that reason; the corrected test was run with and without the fix.
