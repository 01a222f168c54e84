# A follower blames the archive for the leader's stalled engine

State: open.

**Found by** a model tester, with a build whose engine stalls.

**How it showed.** With only the leader's engine stalled, a follower advised "Start the archive" while both archives were ready. No other operator had taken over after 18 s, and logins failed.

**Cause.** `ArchivePin.findAlarm` gives that advice for any overdue entry. The missing takeover was not traced.

**Possible fix.** Give that advice only while an archive is disconnected, and let a stalled leader hand over. There was no time to attempt it.

**Test.** None. It needs processes with such a build.
