# `upgrade start` on one machine uses a vacated host

State: fixed.

**Found by** two model testers, on real processes.

**How it showed.** After `move-node` had emptied a site, one new operator ran on the vacated host, without a warning.

**Cause.** `Upgrade.listLocalHosts` takes the first hosts of the site layout, which keeps vacated ones.

**Fix.** It takes only hosts that have a server, those of the operators first. The active cluster has passed the site check, so they suffice.

**Cost.** A host that `set-sites` has only prepared needs `--hosts`.

**Test.** `StandbyTest.localStandbyAvoidsAVacatedHost`.
