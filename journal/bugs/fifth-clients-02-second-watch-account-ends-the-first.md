# fifth-clients-02: a second `watchAccount` ends the first

State: fixed.

Found by an independent model tester, on real processes.

**How it showed.** After a second call on one client, the first listener got no event and no notice.

**Cause.** `AsyncSession` held one account listener, which each stream replaced.

**Fix.** It holds a list. A stream that starts while the application is unsubscribed from the feed still replaces the earlier ones, so that a reused
listener gets no event twice.

**Cost.** `AsyncSession.setAccountListener`, which the manual does not name, became `addAccountListener`.

**Test.** `StreamConsumersTest.deliversEventsToEveryAccountStream`.
