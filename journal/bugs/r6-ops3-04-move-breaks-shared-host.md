# A move breaks `cluster up` and `doctor` on the old host

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After a gateway had moved away from an operator's host, both commands failed there.

**Cause.** The host took every server whose key it had for its own.

**Fix.** A host leaves out a server that has moved, if its copy of the certificate is revoked.

**Cost.** None.

**Test.** `BundleTest.oldHostNoLongerRunsAMovedServer`.
