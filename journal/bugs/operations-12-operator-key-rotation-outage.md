# operations-12: Replacing one operator's TLS key stops trading

State: fixed.

**Found by** an independent model tester.

**Symptom.** The hosts install their bundles one at a time, as the manual says. If the operator with the new key goes first, its
peers refuse it, and the restart of the next operator leaves one voter. The tester's client had no acknowledgment for 7 to 9 s on
an overloaded host, and lost no acknowledged order.

**Cause.** `PinnedKeys` holds one key for each server, so the old and the new key never overlap. `deploy/systemd/install` always
restarts the server, and the manual names no order.

**Fix.** Two trusted keys would not help: a peer learns of the new key only from its own installation. So the order changes, and the installation
enforces it. `deploy/systemd/install` runs `lucerna doctor --before-restart`, and does not restart a voting operator unless the other voters, with keys that this
host trusts, are a majority. That also guards every other rolling installation. The manual gives an order that is never refused.

**Cost.** An installation out of order exits with 1 and must be repeated. The check needs the peers' status ports.

**Test.** `AdministratorCommandTest.refusesARestartThatLeavesNoMajorityWithTrustedKeys`. It replaces an expected failure in `BundleTest`, which asked that a host
trust a key before its own installation.
