# After a rotation, `POST /lucerna/v1/keys` returns credentials that do not work

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After `master-secret rotate` and `retire`, each key created at a gateway that had the owner's session from before was -2015.

**Cause.** The gateway derives the secret from the master secret of the session's login, and its own sessions outlast a rotation.

**Fix.** The web API uses the `KeyQuery` only as the permission check, and derives the secret from the master secret that authenticated the call.

**Cost.** None. A key that is created with the old `apiKey` before `retire` still ends with that secret.

**Test.** `CreatedKeyTest.acceptsAKeyCreatedInASessionFromBeforeARotation`.
