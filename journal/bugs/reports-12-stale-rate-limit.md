# reports-12: a changed rate limit does not reach a REST client

State: fixed.

Found by an independent model tester.

**How it showed.** After its limit was raised, a client that kept trading still got -1003.

**Cause.** A gateway learns an account's limit from a login, and the web API keeps a key's session for as long as it is used.

**Fix.** Every 10 s the web API logs each key that has a session in on slot 32,766, and disconnects. Repeating the login of the
session itself would interrupt its user data streams.

**Cost.** Two inputs in the log every 10 s for each key in use, and one of the key's 256 slots.

**Test.** `ClientCompatibilityTest.repeatsALoginWhileTheKeyHasASession`.
