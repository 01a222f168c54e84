# review-07: Anonymous clients ignore the registry's pinned key

State: fixed.

**Found by** a model reviewer.

**Symptom.** The archive, `restore`, `replay`, `upgrade` and the registry's client commands accepted any certificate that the
authority had issued for the registry's name, although the host had pinned another key.

**Cause.** All of them call `HttpRegistry.createClient(deployment)`, which loaded only `ca.pem`.

**Fix.** That method uses the deployment's trust manager, as the clients with a certificate do.

**Cost.** After the registry's key is replaced, these programs need the new pin too.

**Test.** `RegistryServerTest.anonymousClientOfADeploymentRequiresThePinnedKey`.
