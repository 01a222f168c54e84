# lead-unequal-fingerprints: hosts compute different fingerprints during an upgrade, and after an aborted one

State: fixed.

**Found by** an independent model tester, as a lead from the code. A test reproduced it.

**Symptom.** A gateway's host refused the fingerprint that an operator gave for its new key, so the gateway could not trust that operator.

**Cause.** A host without an operator used the newest cluster, even a retired one, and an operator its own.

**Fix.** Retired clusters do not count. For a changed key, the fingerprint of any cluster that covers every change is accepted.

**Cost.** None.

**Test.** `BundleTest.hostsHaveEqualFingerprintsAfterAnAbortedUpgrade`, `fingerprintOfAKeysHolderIsAcceptedDuringAnUpgrade`.
