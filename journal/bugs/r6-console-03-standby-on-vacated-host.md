# `upgrade start` on one machine uses a vacated host

State: open.

**Found by** two model testers, on real processes.

**How it showed.** After `move-node` had emptied a site, one new operator ran on the vacated host, without a warning.

**Cause.** `Upgrade.listLocalHosts` takes the first hosts of the site layout, which keeps vacated ones.

**Possible fix.** Take the active cluster's hosts, and add others only where the site check needs them. There was no time to attempt it.

**Test.** `StandbyTest.localStandbyAvoidsAVacatedHost`, an expected failure.
