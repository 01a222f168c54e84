# The clock of a removed gateway still decides between two operators' clocks

State: fixed.

**Found by** a model, by reading. The simulator showed it.

**How it showed.** Two operators restarted, one with a fast clock, and two of four gateways had a fast clock too. One of those two was then removed, so most gateways had the right time. A dead-man switch still fired early.

**Cause.** `GatewayClocks` kept each gateway's last offset until the operator's process ended.

**Fix.** A new manifest removes the offsets of the gateways that it lacks.

**Cost.** None.

**Test.** `SteadyTimeTest.clockOfARemovedGatewayDecidesNoRestart`.
