# clients-11-events-without-leader: A gateway without a leader sends private events to a revoked key

State: fixed.

It remained from the fix of [clients-11](clients-11-revoked-key-reads.md), whose author found it by reading the code.

**Symptom.** A gateway that had a feed source but reached no leader kept delivering `ACCOUNT` and `FILLS` events, also to a key that was revoked
meanwhile.

**Cause.** Only the leader link carries the notice of a revocation, and events waited for a check only from the next leader on.

**Fix.** A private event that arrives while the leader has been silent for 300 ms is held, and its session is checked again, also if the same leader returns.
Held events count as a stalled feed, so after 2 s the client is told to try another gateway.

That left the first 300 ms after a cut. So each frame of events now names the position of the last revocation that ended any session. When that rises, the shard holds private events and
sends the leader a barrier, whose reply follows the notice of the revocation. Making every private event wait for the leader was rejected: a passive fill would wait for the next status, up to 50 ms.

**Cost.** A gateway without a leader delivers no private events. Each session that has one then costs a login in the log. After each revocation, private events wait for one round trip to the leader. 8 bytes in each
`StreamRecords`. With the feeds of an earlier release, during an upgrade, the 300 ms remain.

**Tests.** `SessionTest.holdsAccountEventsWhileNoLeaderIsReachable`, `reportsHeldAccountEventsAsAStallUntilTheSameLeaderHasCheckedTheKey`, `holdsAccountEventsImmediatelyAfterACutFromTheLeader`,
`releasesAccountEventsAfterARevocationOnlyToTheKeysThatItSpared`, `sendsNoAccountEventOneSecondAfterACutEvenIfTheFeedMarksNoRevocation` and `FeedAgentTest.marksEventsWithTheLastRevocation`.
