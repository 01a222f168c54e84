# new-ops-05: Going back a release stops the archive or the registry

State: fixed.

**Found by** an independent model tester.

**Symptom.** `upgrade run --distribution` with release 0.1.0 stopped the archive or the registry, and could not start it again.

**Cause.** The command restarted every server from the target release. An earlier one may lack the archive, and cannot read later files.

**Fix.** If the target's newest rules version is below this release's, the registry and the archives keep running.

The tester's script then still failed on its history read: operators of 0.1.0 refuse every archive, and a released build cannot be changed, so
the history got a hole for their time. The announcement of a running cluster of that release is now refused while the exchange has an archive.

**Cost.** Going back to 0.1.0 takes one more step, the removal of the archives, which accepts that hole.

**Test.** `UpgradeChecksTest.refusesAClusterThatServesNoArchiveWhileTheExchangeHasOne` shows the refusal.
The tester's script needed one more upgrade, to rules version 3, because an exchange now goes back one version at a time. Its check is unchanged.
