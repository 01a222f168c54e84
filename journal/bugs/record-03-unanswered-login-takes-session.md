# record-03-unanswered-login-takes-session: A login without a reply can take the session

State: open.

It remains from the fix of [record-03](record-03-refused-login-executes.md), whose author found it by reading the code.

**Symptom.** A login reaches the leader just before a partition, and its client gets `SESSION_LOST`. The login executes and ends the earlier
connection, so the client must log in again. The SDK does so by itself, at the gateway that told it `SUPERSEDED`.

**Why the present login cannot avoid it.** `ACCEPTED` carries `lastSequence`, and promises that no request of an earlier connection can execute any more. Exactly-once resending rests on that.
So the cluster must end the earlier connection before the reply leaves it. Take a run in which the client gets that reply, and cut the network just after the login has
committed. The cluster's state is the same in both runs, so the earlier connection has ended, but the client has no reply. An expiry on the login does not help, because this login
executes in time. A [review](../review-of-limits.md) refuted the claim that no protocol can avoid it: a second kind of login could end nothing until the client's first frame. That needs two connections for a session in the engine's state, and a new SDK.
Clients that rely on `lastSequence`, like the test's, would keep the fault. It was not built.

What can be guaranteed is: a refused login never executes, an abandoned one is not sent again, and the earlier connection is told.

**Cost.** One more login. No request is lost or repeated.

**Tests.** `SessionTest.loginWithoutAReplyLeavesTheEarlierConnectionOpen` is an expected failure.
`AsyncSessionTest.logsInAgainAtTheSameGatewayWhenAnAbandonedLoginTookTheSession` shows the SDK's recovery.
