# reports-08: `cluster restart-gateways` stops the only running gateway

State: fixed.

**Found by** a user.

**Symptom.** With gateway 1 down, the command stops gateway 0 without a warning. The reproduction had no acknowledgment for 7.5 s
on an overloaded host.

**Cause.** `ClusterCommand.RestartGateways` goes by index without checking that another gateway is ready, like the loop of
operations-06.

**Fix.** The command uses the rolling restart of [operations-06](operations-06-rolling-restart-stops-last-gateway.md), at the same cost.

**Test.** `AdministratorCommandTest.rollingRestartsKeepOneGatewayRunning`.
