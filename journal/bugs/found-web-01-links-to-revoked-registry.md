# found-web-01: servers keep using a registry whose certificate is revoked

State: fixed.

Found by an independent model tester. The first fix of kb26-revoked-certificate was incomplete.

**How it showed.** After `replace-certificate registry`, the operators kept their connections to the old process, and credited a deposit that it reported.

**Cause.** The clients of the registry and of its mirror use the JDK's HTTP client, which checks a certificate only in a full handshake and keeps its connections alive.

**Fix.** `JsonHttpClient` checks the server's certificate against the revocation list before each request and for each response. A revoked one discards the response, the pooled connections and the TLS sessions.

**Cost.** Two small file reads for each request to the registry or the mirror.

**Test.** `RegistryServerTest.connectedClientRefusesARegistryWhoseCertificateIsRevoked`.
