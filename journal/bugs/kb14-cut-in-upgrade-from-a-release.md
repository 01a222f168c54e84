# kb14-cut-in-upgrade-from-a-release: A cut after `COMMIT` stops an upgrade from a released version

State: open.

It remains from the fix of [kb14](kb14-cut-between-clusters-stops-trading.md), whose author found it by reading the code.

**Symptom.** In an upgrade from 864b79d or 4cf8e2c, a cut between the clusters, or between blue and all gateways, just after `COMMIT` stops trading
until its repair.

**Cause.** The indirect routes for `COMMIT` need new code in blue.

No fix has been tried yet, and a released build cannot be changed.

**Test.** None. The simulator runs this build in both clusters.
