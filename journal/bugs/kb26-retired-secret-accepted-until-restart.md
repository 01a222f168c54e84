# kb26-retired-secret: a running gateway accepts a retired master secret

State: fixed.

This was a documented limit.

**How it showed.** After `lucerna admin master-secret retire`, API secrets of the old master secret logged in at every gateway that had not
restarted.

**Cause.** A gateway read the master secrets once at its start.

**Fix.** A thread of the gateway reads them every 50 ms into `AcceptedSecrets`, which the shards and the web API share. A secret is dropped only when
`api-master.fingerprints` no longer lists it, because the key files are replaced one by one, and a wrong `BAD_PROOF` ends an SDK session for good.
Connections, relay links and user data streams of a dropped secret close within a second. The web API's own in-process sessions are exempt, since it checks each call.

**Rejected.** Reading the files at each login: a stalled disk would stop the shard. Exiting for a restart: all gateways would leave at once.

**Cost.** Three small file reads every 50 ms. `retire` now ends the old sessions by itself, which starts their cancel-on-disconnect, as the restart did.

**Tests.** `StatementSecretBackupTest.runningGatewayRefusesARetiredMasterSecret`, and `KeyRunbookTest.rotationAcceptsBothSecretsAndThenOnlyTheNewOne`, whose runbook no longer restarts a gateway.
