# new-sdk-09: after an outage, a session is slow to leave a cut-off gateway

State: fixed.

An independent model tester saw it once: after a double fault the SDK took 6 s to leave, and cancel-on-disconnect fired. The growth of the interval was reproduced in a unit test.

**Cause.** While the majority is lost, every other gateway refuses the login, and the interval between attempts doubles up to 32 s. If the majority
returns and the session's gateway stays cut off, the leader ends that gateway's sessions after 5 s.

**Fix.** A session with cancel-on-disconnect tries another gateway every 0.5 to 1 s. The other sessions keep their backoff, which protects the
gateways from handshakes during an outage.

**Cost.** Such a session makes up to two TLS handshakes a second while it waits for outcomes in an outage. The sessions of one thread still make at most ten for each gateway.

**Test.** `OutageTest.triesAnotherGatewayEverySecondWithCancelOnDisconnect`.
