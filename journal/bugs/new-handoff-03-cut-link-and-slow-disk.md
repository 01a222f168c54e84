# new-handoff-03: a cut link and a slow disk on the third operator depose every leader

State: open.

The fix of [new-record-05](new-record-05-blocked-leader-keeps-leading.md) caused it. An independent model tester cut the leader off from one follower,
and made each sync of the other take 7.5 election timeouts. Leadership changed every few seconds, and the longest gap grew from 4.5 s to over 15 s,
with about as many acknowledgments in total. Nothing is lost.

The slow operator alone reaches both others, so it gets the pre-vote and wins. It could then commit at full speed, but it hands over because of its
disk, to an operator that needs that disk again. The fix to try is to hand over for a slow disk only while the leader's write buffer fills.

The earlier fix stays, because without it a stalled disk and a cut link stop trading for good.
`RecoveryTest.leadershipSettlesWithACutLinkAndASlowDiskOnTheThirdNode` is the expected failure.
