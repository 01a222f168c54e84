# After going back on one machine, `cluster up` starts the wrong release

State: open.

**Found by** a model tester, on real processes.

**How it showed.** After a return to b9a7f895, this release's `cluster up` started the operators and gateways on this release. That of b9a7f895 started a registry that cannot read the later database. No data was lost.

**Cause.** The launcher records a build only for operators, and uses it only until the previous cluster is retired.

**Possible fix.** Record the build of every server. There was no time to attempt it.

**Test.** `LocalClusterTest.laterCommandStartsAnOperatorFromTheReleaseThatItWentBackTo`, an expected failure.
