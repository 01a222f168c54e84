# third-registry-02: the registry refuses every transfer, and raises no alarm

State: fixed.

An independent model tester stopped an announced cluster. Every transfer got 503, as [new-registry-01](new-registry-01-changes-without-receipt.md) intends, but the registry's status
and `lucerna_registry_is_healthy` showed nothing, because they consulted only the check after a start.

After 15 s without a required majority, the registry now raises an alarm that names the missing operators, and the metric is 0. `/health` stays 200, because the registry must
be ready before the operators are.

Cost: none. `ReceiptQuorumTest.raisesAnAlarmWhileAnAnnouncedClusterStoresNoReceipts` shows it.
