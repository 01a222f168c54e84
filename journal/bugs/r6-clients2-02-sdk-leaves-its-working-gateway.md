# A move to a full gateway cancels a session's orders

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The SDK returned to its first gateway, which was full and closed the login after it had executed. The next attempt went to a paused gateway, and cancel-on-disconnect fired in 3 of 10 sessions.

**Cause.** The failed login had ended the working connection, and the SDK went on to the next gateway in its order.

**Fix.** After a login that ended its connection has failed, the session first goes back to the gateway that it left.

**Cost.** One more attempt if that gateway is gone.

**Test.** `LogoutOutcomeTest.returnsToItsGatewayAfterALoginThatSupersedesItAndFails`.
