# lead-restart-after-replaced-certificate: a rolling restart stops the only gateway with a valid certificate

State: fixed.

**Found by** an independent model tester, as a lead. A test reproduced it. Three runs on real processes did not, because the second command started too slowly.

**Symptom.** Right after `replace-certificate gateway-1`, `restart-gateways` could stop gateway-0 first, so that no gateway served.

**Cause.** A gateway reports that it is ready for up to a second after its revocation.

**Fix.** After the gateways that are not ready, those go first whose certificate file is newer than their start.

**Cost.** None.

**Test.** `LocalClusterTest.restartsAGatewayWithAReplacedCertificateFirstAlthoughItIsStillReady`.
