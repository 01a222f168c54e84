# r6-operations-10: a standby cluster disables the check of the sites

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** During an upgrade, `move-node` put two of the three active operators into one site.

**Cause.** `move-node` and `set-sites` checked only the newest cluster.

**Fix.** `LayoutCheck` checks every cluster that is not retired.

**Cost.** To declare sites that only the new cluster satisfies, retire the old one first.

**Test.** `LayoutCheckTest.activeClusterCanLoseASiteWhileAStandbyExists`.
