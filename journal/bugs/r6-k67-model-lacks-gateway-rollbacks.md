# r6-k67: the recovery model has no rollbacks of gateways

State: fixed.

**Found by** a model that reviewed the journal.

**How it showed.** The limit of P12 was an argument, and named cases that a recovery can detect.

**Cause.** The searches stopped at exclusions and readmissions.

**Fix.** `RecoveryModel` [searches](../witness-set.md#rollbacks-of-gateways) old and empty gateway disks, deposed leaders and readmissions. The limit of P12 now names only what it finds.
Changes of the members and generations are still not modelled; `GatewayChangeTest` and `HandoffNetworkTest` script those.

**Cost.** A few seconds in each test run.

**Tests.** `RecoveryModelTest`.
