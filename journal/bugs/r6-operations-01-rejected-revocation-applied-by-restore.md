# r6-operations-01: a rejected `admin revoke-key` takes effect at a restore

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The engine rejected the revocation of a trading key of an account with an owner key. After the next restore, gateways refused that key.

**Cause.** The command writes `revoked-keys/ID` before it sends the request, and kept the file after a rejection.

**Fix.** It deletes a record that it has created if the engine rejects the request. The record stays after a refusal, an unknown outcome and `UNKNOWN_KEY`, which also answers a repeated revocation.

**Cost.** None. A record that an earlier release left after a rejection must be deleted by hand.

**Test.** `RecordedRevocationTest`.
