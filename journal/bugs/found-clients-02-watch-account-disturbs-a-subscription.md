# found-clients-02: `watchAccount` makes a running subscription skip or repeat events

State: fixed.

Found by an independent model tester, on real processes.

**How it showed.** A client had called `subscribe(ACCOUNT, 0)`. After `watchAccount`, its listener missed events of acknowledged orders, or got earlier
ones again, with no gap notice.

**Cause.** `AccountStream` replaced the session's subscription with one from its own sequence number, and both listeners get the same feed.

**Fix.** It joins an existing subscription, and reads the events before that subscription's next one from an archive. Rewinding the subscription and
filtering the repeats was rejected: an operator that lacks the earlier events would answer with a gap, which would hit the running listener.

**Cost.** In that case the earlier events need an archive although the operators may hold them. Without one they are reported as missing.

**Test.** `AccountStreamTest.leavesASubscriptionOfTheSessionUnchanged`.
