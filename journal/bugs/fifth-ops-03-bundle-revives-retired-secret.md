# fifth-ops-03: an outdated bundle revives a master secret that release 4cf8e2c retired

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** A gateway installed a bundle from a backup of the administrator's directory, and accepted the retired secret again.

**Cause.** The `api-master.fingerprints` of 4cf8e2c has no version, so `RollbackCheck` had nothing to compare until the next rotation.

**Fix.** Each change of the file records a prefix of every earlier fingerprint, the newest first. A gateway's host whose file has no version accepts a bundle only if that records the host's newest secret and adds no older one.

**Rejected.** Adding a version when a bundle is written: a host would be unprotected until it had installed one, and the backup's bundle would get a version too.

**Cost.** A gateway that missed both steps of a rotation under 4cf8e2c refuses a current bundle, because the files are the same as in a rollback. The error names the file to delete. The fingerprint files have one more line for each secret, which earlier releases ignore.

**Test.** `BundleTest.outdatedBundleUndoesNoUnversionedRotation`, `hostsWithUnversionedFingerprintsInstallLaterBundles`.
The tester's script lets the gateway miss both steps, so it now stops at that refusal. With the deletion added, and also with a bundle of 4cf8e2c installed after the rotation, the outdated bundle is refused and the retired secret gets `BAD_PROOF` (one run each).
