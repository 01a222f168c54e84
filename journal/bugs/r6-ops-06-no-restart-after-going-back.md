# After going back on one machine, `cluster up` starts the wrong release

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After a return to b9a7f895, this release's `cluster up` started the operators and gateways on this release. That of b9a7f895 started a registry that cannot read the later database. No data was lost.

**Cause.** The launcher records a build only for operators, and uses it only until the previous cluster is retired.

**Fix.** A cluster that starts on another build under earlier rules keeps that build for good. So do the gateways, once it is the only cluster. The registry and the archives run the command's own release.

**Cost.** The earlier distribution must stay at its path. The earlier release's `cluster up` still starts its own registry, which cannot be changed, so the manual says to keep using the later release's commands.

The tester's script passes in a copy that goes back through rules version 5 first. There, the earlier release's `cluster up` still times out.

**Test.** `LocalClusterTest.laterCommandStartsAnOperatorFromTheReleaseThatItWentBackTo`.
