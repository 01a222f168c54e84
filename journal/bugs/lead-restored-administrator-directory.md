# lead-restored-administrator-directory: a restored administrator's directory blocks bundles, or revives a retired secret

State: fixed.

**Found by** an independent model tester, as a lead. Tests reproduced it, and showed the second half.

**Symptom.** Hosts refused every bundle from a backup of the administrator's directory that lacked a revocation, a restore or a rotation. They advised `lucerna bundle`, which did not help.
If only a rotation was missing, `master-secret rotate` or `retire` ended the refusal, and the gateways then installed the backup's retired secret and lost the current one.

**Cause.** The refusal is right, but no procedure followed it. And [the check](lead-outdated-bundle.md) compared only the newest versions of the secrets, which are times, so a later change of an old state passed.

**Fix.** `api-master.fingerprints` lists all its earlier versions, and a host requires its own among them. The refusal points to a procedure in the manual, which copies the lost files back from the hosts.

**Cost.** One line in that file for each change. If every copy of the current secret is lost, each host must delete its `api-master.fingerprints`.

**Test.** `BundleTest.rotationInARestoredAdministratorDirectoryRevivesNoRetiredSecret`, `restoredAdministratorDirectoryWritesCurrentBundlesWithTheFilesOfTheHosts` and `hostMaySkipTheBundlesOfARotation`.
The refusal and the procedure for a lost rotation also ran on real processes.
