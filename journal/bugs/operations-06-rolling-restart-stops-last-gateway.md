# operations-06: A rolling restart stops the only running gateway

State: fixed.

**Found by** an independent model tester.

**Symptom.** With gateway 1 down, `upgrade run` stops gateway 0 first. The tester's client had no acknowledgment for 3.5 to 4.9 s
on an overloaded host.

**Cause.** `UpgradeCommand` counts configured gateways instead of running ones, and `Upgrade.restartGatewaysOnly` goes by index
without checking that another is ready. reports-08 is the same loop in another command.

**Fix.** `LocalCluster.restartInTurn` is now the only rolling restart, for archives too. It takes the servers that are not ready first, and before
each step waits until those that it has restarted are ready. It costs two status reads for each server.

On starved CPUs an independent model tester saw the running gateway miss the status read of 1 s, and go first. That read now waits 10 s, which has no test of its own.
The restart also checks the settings before it stops anything, and leaves out the servers of other hosts.

**Test.** `AdministratorCommandTest.rollingRestartsKeepOneGatewayRunning`.
