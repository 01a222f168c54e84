# found-core-03: a confirmed logout is lost, and cancel-on-disconnect fires

State: fixed.

Found by an independent model tester.

**How it showed.** A session with `cancelOnDisconnect` logged out at a gateway that was cut off for 7 s, or that was restarted while the majority was paused. It got
`LOGGED_OUT`, and its three orders were cancelled all the same.

**Cause.** The gateway answered while the clean disconnect was only in its memory. The loss of the shard was logged first, and ended the session as unclean.

**Fix.** For such a session, `LogoutConfirmer` answers once a barrier shows that the disconnect has executed, and the present leader had accepted the session. Without a
majority, or across a change of leader, it answers `SESSION_LOST`. The SDK reports any logout without a confirmation through `onDisconnect`.

**Cost.** Such a logout takes a round trip to the cluster. In these faults the orders are still cancelled, because the cluster cannot learn of the logout; the client now knows.

The tester's script asserted `LOGGED_OUT` as part of its setup. A copy that fails only for lost orders after `LOGGED_OUT` got `SESSION_LOST` in both faults, and `LOGGED_OUT` with all orders kept in its control.

**Tests.** `LogoutTest` and `SilentGatewayTest.reportsALogoutThatIsNotConfirmed`.
