# clients-11-events-without-leader: A gateway without a leader sends private events to a revoked key

State: open.

It remains from the fix of [clients-11](clients-11-revoked-key-reads.md), whose author found it by reading the code.

**Symptom.** A gateway that has a feed source but reaches no leader keeps delivering `ACCOUNT` and `FILLS` events, also to a key that was revoked
meanwhile. Reads are refused.

**Cause.** Only the leader link carries the notice of a revocation, and events wait for a check only from the next leader on.

No fix has been tried yet.

**Test.** `SessionTest.holdsAccountEventsWhileNoLeaderIsReachable`, an expected failure. It shows the delivery 3 s after the loss of the leader; the
gateway cannot know whether a key was revoked in that time.
