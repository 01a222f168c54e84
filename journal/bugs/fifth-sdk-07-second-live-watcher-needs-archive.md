# fifth-sdk-07: `watchAccount(0, ...)` on a subscribed session needs an archive

State: fixed.

Found by an independent model tester, on real processes.

**How it showed.** On a busy account, 13 of 100 streams that joined a subscription stalled while the archive was down. Without an archive, 15 of 100 got `onMissingEvents`.

**Cause.** The stream started after the sequence number of an account read. The shared feed could overtake that reply, so the stream asked the archive for
events that the session had just delivered.

**Fix.** For `fromSequence` 0, it starts after the later of that number and the feed's last delivered event. Both precede the return of `watchAccount`.

**Rejected option.** The feed's next sequence number may be one that the application requested and the account has not reached.

**Test.** `StreamConsumersTest.startsALiveStreamWithoutAnArchiveWhenTheFeedIsAheadOfTheAccountReply`.
