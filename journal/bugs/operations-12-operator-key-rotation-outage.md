# operations-12: Replacing one operator's TLS key stops trading

State: fixed.

**Found by** an independent model tester.

**Symptom.** The hosts install their bundles one at a time, as the manual says. If the operator with the new key goes first, its
peers refuse it, and the restart of the next operator leaves one voter. The tester's client had no acknowledgment for 7 to 9 s on
an overloaded host, and lost no acknowledged order.

**Cause.** `PinnedKeys` holds one key for each server, so the old and the new key never overlap. `deploy/systemd/install` always
restarts the server, and the manual names no order.

**Fix.** Two trusted keys would not help: a peer learns of the new key only from its own installation. So the order changes, and the installation
enforces it. `deploy/systemd/install` runs `lucerna doctor --before-restart`, and does not restart a voting operator unless the others are a majority that has
caught up and has links to each other. The operator learns that from its peers' statuses. That also guards every other rolling installation. The manual gives an order that is never refused.

**Failed attempt.** The first check read the peers' status ports and tried their keys from this host. An independent model tester showed that it passed although the two
remaining operators refused each other, that it counted an operator that still replayed, and that the firewall of the manual made it refuse every installation.

**Cost.** An installation out of order exits with 1 and must be repeated. `PeerStatus` has one more field. For an operator of an earlier release the check only warns.

**Tests.** `AdministratorCommandTest.refusesARestartThatLeavesNoConnectedMajority` and `PartialFailureTest.peersAreNoMajorityWithoutALinkBetweenThemOrWhileOneRecovers`.
`install.test.js` runs the script. They replace an expected failure in `BundleTest`, which asked that a host trust a key before its own installation.
