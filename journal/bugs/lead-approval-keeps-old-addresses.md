# lead-approval-keeps-old-addresses: a repeated approval signs the old addresses

State: fixed.

**Found by** an independent model tester, as a lead. It was reproduced on real processes.

**Symptom.** After the administrator corrected an address of the new cluster, `upgrade approve` with the new bundle succeeded, but the announcement was refused with `NOT_APPROVED`.

**Cause.** The command kept the cluster file of its first run.

**Fix.** It replaces that file, under the same check of the fingerprint. It refuses to change a cluster that the registry has as announced or active.

**Cost.** The command reads the registry before it writes the files.

**Test.** `BundleTest.repeatedApprovalTakesTheNewAddressesUntilTheClusterIsAnnounced`. On real processes the upgrade then completed.
