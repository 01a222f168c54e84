# lead-idle-session-gets-no-cut-off: an idle session with cancel-on-disconnect stays at a gateway that is cut off

State: fixed.

A lead of an independent model tester, reproduced in a unit test.

**How it showed.** A session without requests or feeds got no `CutOff`, so it stayed until the leader ended it, and lost its orders although another gateway worked.

**Cause.** The notice went only to sessions with unanswered requests or a stalled feed.

**Fix.** Each session with `cancelOnDisconnect` gets it twice a second, once the gateway has heard no operator for 300 ms or no leader for the hold timeout.

**Cost.** While the majority is lost, those sessions try another gateway about once a second.

**Test.** `TimedDisconnectTest.tellsOnlyAnIdleSessionWithCancelOnDisconnectThatTheGatewayIsCutOff`.
