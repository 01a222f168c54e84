# An excluded gateway refuses orders while it is the only one that runs

State: open.

**Found by** a model's review of a documented limit.

**How it shows.** One of three gateways is excluded, and returns after the other two have failed. It reaches all operators, and refuses orders with `NO_MAJORITY`.

**Cause.** Only gateways store the records of an exclusion, and [a readmission needs one of the others](../witness-set.md#why-an-excluded-gateway-cannot-serve-alone) to replace its record.

**Possible fix.** Store the records on two archives too, and require a majority of the five. That was not built.

**Test.** `WitnessSetTest.excludedGatewayServesAloneWhileItReachesAMajority`, an expected failure.
