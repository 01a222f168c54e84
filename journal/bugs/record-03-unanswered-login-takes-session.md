# record-03-unanswered-login-takes-session: A login without a reply can take the session

State: open.

It remains from the fix of [record-03](record-03-refused-login-executes.md), whose author found it by reading the code.

**Symptom.** A login reaches the leader just before a partition, and its client gets `SESSION_LOST`. The login executes and ends the earlier
connection, so the client must log in again. The SDK does so by itself.

**Cause.** The gateway cannot know whether the login arrived, and a login has no expiry in the engine.

No fix has been tried yet.

**Test.** No expected failure: the outcome is reported as unknown, so no assertion at the gateway separates a right result from a wrong one.
`SessionTest.disconnectsTheSessionOfAnAbandonedLoginThatHadExecuted` shows the present behaviour.
