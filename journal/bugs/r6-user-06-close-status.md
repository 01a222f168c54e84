# r6-user-06: a restart closes streams as a normal closure

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A gateway's restart closed a user data stream with status 1000 and "Bye".

**Cause.** Closing a channel sent Netty's default close frame.

**Fix.** That frame now has status 1001 and a reason. It also covers a slow reader and a replaced connection.

**Cost.** None.

**Test.** `StreamDeliveryTest.closesAStreamWithAReasonWhenTheGatewayStops`.
