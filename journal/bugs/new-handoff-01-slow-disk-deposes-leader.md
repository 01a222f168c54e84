# new-handoff-01: with one operator down, a slow disk deposes every leader

State: fixed.

The first fix of [new-record-05](new-record-05-blocked-leader-keeps-leading.md) caused it, and two independent model testers found
it. With one operator dead and syncs of over 5.5 election timeouts on another, the leader stepped down again and again, although
no other majority existed. The longest gap grew from 4.7 s to 25.7 s.

A leader cannot tell a dead operator from one that only it cannot reach. So it no longer steps down; a follower starts the election
when a pre-vote shows that the missing operator is up.

It costs no speed and changes no message. It left [new-handoff-03](new-handoff-03-cut-link-and-slow-disk.md).
`RecoveryTest.leaderStaysWhileItsOnlyMajorityHasASlowDisk` shows it.
