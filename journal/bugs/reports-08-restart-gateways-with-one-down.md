# reports-08: `cluster restart-gateways` stops the only running gateway

State: open.

**Found by** a user.

**Symptom.** With gateway 1 down, the command stops gateway 0 without a warning. The reproduction had no acknowledgment for 7.5 s
on an overloaded host.

**Cause.** `ClusterCommand.RestartGateways` goes by index without checking that another gateway is ready, like the loop of
operations-06.

No fix has been tried yet.

**Test.** `AdministratorCommandTest.rollingRestartsKeepOneGatewayRunning` is an expected failure.
