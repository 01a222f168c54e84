# new-ops-05: Going back a release stops the archive or the registry

State: open.

**Found by** an independent model tester.

**Symptom.** `upgrade run --distribution` with release 0.1.0 stopped the archive or the registry, and could not start it again.

**Cause.** The command restarted every server from the target release. An earlier one may lack the archive, and cannot read later files.

**Fix.** If the target's newest rules version is below this release's, the registry and the archives keep running.

**What remains.** The servers now stay up, but the tester's script still fails on its history read. Operators of 0.1.0 refuse every archive, and a released build cannot be changed, so the history has a hole for the time in
which they are active. Only refusing to go back to that release would prevent it. The manual states the limit.

**Cost.** None.

**Test.** None in the project: showing it takes three upgrades on real processes.
