# kb26-revoked-certificate: a running process accepts a revoked certificate

State: open.

This is a documented limit.

**How it shows.** After `lucerna admin replace-certificate`, the old certificate opens links to every process that has not restarted.

**Cause.** `TlsCredentials` reads `ca.pem`, which holds the revocation list, once at the start.

**Fix.** No fix has been tried yet.

**Test.** `CertificateRevocationTest.runningOperatorRefusesARevokedCertificate` is an expected failure.
