# On separate hosts, the upgrade from 0.1.0 could not be completed

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The new replicas' bundles pinned no key of the registry. After the command that certifies it, the installer refused to restart the registry until the new replicas were ready, and they waited for that restart.

**Cause.** The changelog had lost that command. The [restart check](r6-review-13-restart-check-only-for-operators.md) counted the replicas of the new manifest, although the running release had none.

**Fix.** The changelog has the command again. The check allows the restart of a registry whose status shows a release without replicas.

**Cost.** None.

**Test.** `DoctorTest.allowsTheRestartOfARegistryWhoseReleaseHasNoReplicas`.
