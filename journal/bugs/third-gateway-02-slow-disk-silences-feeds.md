# third-gateway-02: with a slow gateway disk, feeds stop without a notice

State: fixed.

An independent model tester found it on real processes. The final fix of [kb02](kb02-old-disk-trusted-after-timeout.md) caused it.

**How it showed.** With syncs of 900 to 2,500 ms, subscribers got no event, no `CutOff` and no close for 25 s.

**Cause.** The gate dropped every held frame, as in [third-gateway-01](third-gateway-01-slow-disk-starts-no-grace.md). Each reconnect brought a status with a later position, which overtakes held frames, so the feed counted as current.

**Fix.** The same. A gate that stays closed has no links, so the feed counts as stalled. One that is open delivers each frame within two syncs, so a status is at most that far ahead of the events.

**Cost.** None beyond that fix.

**Test.** `ReleaseGateTest.staysCutOffWhileEachSyncOutlastsTheHoldTimeout`.
