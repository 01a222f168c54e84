# kb26-revoked-certificate: a running process accepts a revoked certificate

State: fixed.

This was a documented limit.

**How it showed.** After `lucerna admin replace-certificate`, the old certificate opened links to every process that had not restarted.

**Cause.** `AuthorityTrustManager` read `ca.pem`, which holds the revocation list, once at the start.

**Fix.** Each handshake reads the list again, as it does the pinned keys. Open links would still serve the holder, so each `EpollNetwork` and the
registry's port also check their peers every 500 ms, with the file read on another thread. Only a list with the original authority's signature counts, and
entries are never removed, so a damaged or older file revives nothing.

**Cost.** One small file read for each handshake that verifies a certificate, and two a second for each network thread. The node whose certificate is replaced is cut off
until its restart; before, it served until then.

**Tests.** `CertificateRevocationTest` and `RegistryServerTest.closesTheConnectionOfARevokedCertificate`.
