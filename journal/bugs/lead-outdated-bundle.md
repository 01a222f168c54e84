# lead-outdated-bundle: an outdated bundle undoes a revocation, a restore or a rotation

State: fixed.

**Found by** an independent model tester, as a lead from the code. A test reproduced it.

**Symptom.** `host install` with an earlier bundle put back `ca.pem`, `history.toml` and the master secret. After its restart the host accepted a revoked certificate or a retired secret again.

**Cause.** A bundle has no age, and the installation compared only the trusted keys.

**Fix.** `RollbackCheck` compares the revocation lists, the history ids and a version in `api-master.fingerprints`. A serial number in the bundle would be more general, but earlier releases refuse unknown fields. A host that has lost its files cannot tell.

**Cost.** `api-master.fingerprints` and `wallet-master.fingerprints` have one more line, which earlier releases ignore.

**Test.** `BundleTest.outdatedBundleUndoesNoRevocation`, `outdatedBundleUndoesNoRestore`, `outdatedBundleUndoesNoStepOfARotation`.
