# clients-11-events-without-leader: A gateway without a leader sends private events to a revoked key

State: open.

**What remains.** A key that is revoked just after a cut still gets the events of the first 300 ms
(`SessionTest.holdsAccountEventsImmediatelyAfterACutFromTheLeader`, an expected failure).

It remained from the fix of [clients-11](clients-11-revoked-key-reads.md), whose author found it by reading the code.

**Symptom.** A gateway that had a feed source but reached no leader kept delivering `ACCOUNT` and `FILLS` events, also to a key that was revoked
meanwhile.

**Cause.** Only the leader link carries the notice of a revocation, and events waited for a check only from the next leader on.

**Fix.** A private event that arrives while the leader has been silent for 300 ms is held, and its session is checked again, also if the same leader returns.
Held events count as a stalled feed, so after 2 s the client is told to try another gateway.

**Cost.** A gateway without a leader delivers no private events. Each session that has one then costs a login in the log. A revoked key can still
get the events of the first 300 ms after a cut; removing that would make every event wait for the leader.

**Tests.** `SessionTest.holdsAccountEventsWhileNoLeaderIsReachable` and `reportsHeldAccountEventsAsAStallUntilTheSameLeaderHasCheckedTheKey`.
