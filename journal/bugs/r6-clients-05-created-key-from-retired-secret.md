# After a rotation, `POST /lucerna/v1/keys` returns credentials that do not work

State: open.

**Found by** a model tester, on real processes.

**How it showed.** After `master-secret rotate` and `retire`, each key created at a gateway that had the owner's session from before was -2015.

**Cause.** The gateway derives the secret from the master secret of the session's login, and its own sessions outlast a rotation.

**Not tried yet.** The web API should use the `KeyQuery` only as the permission check, and derive the secret from a master secret that is accepted now.

**Test.** `CreatedKeyTest.acceptsAKeyCreatedInASessionFromBeforeARotation`, which is expected to fail.
