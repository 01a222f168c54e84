# r6-k02: a rolled-back readmission record hides an old operator disk

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A gateway was excluded, readmitted, and then alone acknowledged five orders. The other two gateways and one operator were put back to copies from the exclusion.
They recovered together with a lagging operator, without the orders, although that operator's log had the readmission.

**Cause.** A recovery did without a gateway whenever a majority of the gateways' records named it. It read no log, and ignored a later record of a minority.

**Fix.** The latest record of any gateway must name it too. Then `ReadmissionCheck` asks each answering operator whether its state or its unexecuted log admits the gateway after that record.
A leader logs a readmission only after the records are replaced, so such an entry proves a rollback, and the recovery waits. A gateway also rejects a record of a term before its watermark's,
and [any record while its own state is incomplete](r6-core-lead-05-empty-gateway-is-a-witness.md).

**Cost.** Two messages between operators. A recovery that relies on an exclusion ends only after each answering operator has loaded its snapshot and read the rest of its log. Operators of earlier releases are not asked.
With five gateways or more, a recovery now waits for a gateway that had just returned if one other gateway has already dropped its record.

**Tests.** `WitnessSetTest.readmissionInOneLogExposesRolledBackRecords`, `WitnessTest.storesNoExclusionFromADeposedLeader` and `RecoveryModelTest`.

**Rejected.** If each operator checked only its own log, three rolled-back operators of five would elect a leader without the fourth, and an operator that never restarted would vote without a check.
Readmitting only with every gateway's record does not help once those disks are put back, and one dead gateway would block the readmission.

**What remains.** If no answering server has the readmission, [the model](../witness-set.md#rollbacks-of-gateways) shows that their data equals that of an outage without a loss.
