# A registry replica reported a manifest before it applied its revocations

State: fixed.

**Found by** a model reviewer, by reading.

**How it showed.** It has not been seen in a run. `move-node` could go on up to 500 ms before the replica's links refused the revoked certificate.

**Cause.** The gauge in `RegistryCommand` had a `ManifestReloader` of its own, and the HTTP port checked an open connection's certificate only on a timer.

**Fix.** The gauge reloads the revocations of the HTTP port and of the replicas' links, and reports the lower version. The port checks the certificate at each read.

**Cost.** One lookup in a set for each read.

**Test.** `ReplicatedRegistryTest.servesNoRevokedCertificateOnceItReportsTheManifest`.
