# Two wrong replies to the creation of a key

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A public key of 64 zeros created a key with a secret, but the reply had no secret. After the revocation, a repeat of the creation was -1007 for good.

**Cause.** The engine takes zeros for no public key, and the web API and the command line did not. Every failed read of the new key counted as an unknown outcome.

**Fix.** Both parse the key with `OwnerRequest.parseNewPublicKey`, which also refuses other keys of small order. A rejected read is -1130, and names the revocation.

**Cost.** None.

**Test.** `CreatedKeyTest.returnsTheSecretForAPublicKeyOfZerosAndRefusesAnotherOfSmallOrder` and `reportsNoUnknownOutcomeForARepeatAfterTheRevocation`.
