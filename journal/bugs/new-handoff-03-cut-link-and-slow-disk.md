# new-handoff-03: a cut link and a slow disk on the third operator depose every leader

State: fixed.

The fix of [new-record-05](new-record-05-blocked-leader-keeps-leading.md) caused it. An independent model tester cut the leader off from one follower,
and made each sync of the other take 7.5 election timeouts. Leadership changed every few seconds, and the longest gap grew from 4.5 s to over 15 s,
with about as many acknowledgments in total. Nothing is lost.

The slow operator alone reaches both others, so it gets the pre-vote and wins. It could then commit at full speed, but it hands over because of its
disk, to an operator that needs that disk again.

**Fix.** An operator remembers that its own disk has blocked a leader, until it follows one that has a majority without it. Meanwhile it hands over
for its disk only when its write buffer is full. A candidate that has a majority of votes and still syncs its own also denies pre-votes.

**Failed attempt.** The first version remembered only the term of that one election, and had 12 leaders in the test. The slow operator granted a
pre-vote just before its vote was synced, lost that term at once, and won the next one without the memory.

**Cost.** Such an operator goes on leading with its slow disk after the link is repaired. The followers commit without that disk.

**Test.** `RecoveryTest.leadershipSettlesWithACutLinkAndASlowDiskOnTheThirdNode`.
