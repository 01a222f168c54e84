# third-tools-03: after an abandoned upgrade, hosts refuse a new key's fingerprint, and `doctor` fails

State: fixed.

**Found by** an independent model tester.

**Symptom.** Gateways, the registry and the archive kept trusting the old certificate, and `doctor` tried the links to the retired cluster.

**Cause.** That of [the unequal fingerprints](lead-unequal-fingerprints.md), also in `doctor`, and bundles that lacked the retirement.

**Fix.** Retired clusters do not count, and `upgrade retire` writes the bundles again.

**Cost.** None.

**Test.** `BundleTest.hostsHaveEqualFingerprintsAfterAnAbortedUpgrade`.
