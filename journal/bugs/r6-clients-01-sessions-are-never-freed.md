# Sessions were never freed, so plain use locked a key out for good

State: fixed.

**Found by** a model tester, and by a model's review.

**How it showed.** After about 130 commands with an owner key, its first web call and its first SDK login got `WRONG_SLOT` at every gateway, for good.
In the engine alone, 1,024 owners filled their half of the session table, and every later owner could deposit but never log in.

**Cause.** A session was a permanent record. Each command drew one of 32 slots, and an owner key has 32 sessions.

**Fix.** From rules version 6, a login at the key's or the table's limit frees the session that has been idle for longest, and reuses its record (`SessionAllocator`).

- The connection id continues, so no input of the freed session matches the new one.
- The new session's `lastSequence` starts a window above the key's other sessions, and at 65,536 times the steady time at least. A session is freed for another key only
  once that clock has passed it. So a resend gets `RESULT_DISCARDED`, and an SDK of any release that awaits an executed request ends its session and reports it as unknown.
- Nothing has to be remembered about a freed session, so a handoff to version 5 and back is safe: the limit that freed it still holds there.
- A session is not idle while its cancel-on-disconnect can still act. Its open orders stay, without a session.
- The parallel windows cached each session's account, which can now change. That cache became an index that `Sessions` writes with the record.
- A gateway's revalidation of a freed session starts a new one. The gateway ends that, and closes the connection.
- Commands use 16 slots, which protects keys under rules version 5 too.

**Cost.** A tree node of 64 bytes for each disconnected session. An SDK session that is freed while it is disconnected fails, and the program must start another.
Commands on two machines with one key draw the same slot twice as often.

**Tests.** `SessionLifeCycleTest`, `SessionAllocatorTest`, `SessionTest.endsASessionThatWasFreedBeforeItsRevalidation`.

In the engine alone, 1,100 owners then logged in with 8,193 sessions each, and the table stayed at 8,388,607. That probe was adapted to disconnect each owner's sessions, because a connected one is never freed.

**Rejected designs.** A floor of sequence numbers in each key's record is lost in a handoff to version 5 and back. A floor of connection numbers lets one login
with a large number lock its key out. The lowest free slot for commands makes two machines with one key always collide.
The first build needed 136 bytes for a record of 128, so a key's list of sessions is now linked in one direction.
