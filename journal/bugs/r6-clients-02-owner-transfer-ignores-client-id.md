# An owner key's transfer ignores `clientTranId`

State: fixed.

Two model testers showed it on real processes. A transfer that was signed again, with a new nonce and the same `clientTranId`, moved the cash twice.

**Cause.** `OwnerRequest` had no client id, and the web API dropped the parameter.

**Fix.** Schema version 5 adds `clientTransferId` to `OwnerRequest`. The engine compares the accounts and the amount, not the nonce. A retry uses up its nonce, so
a gateway cannot send it again without the id. `--client-id` now works with an owner key. Under rules version 5 the web API [refuses the id](r6-restore-01-rules-5-ignore-an-owners-client-id.md).

**Cost.** The id is not signed, so a dishonest gateway can drop it, and execute both transfers that the owner signed. A request without an id keeps its bytes.

**Test.** `OwnerKeyScenarioTest.aTransferThatIsSignedAgainMovesCashOnceForItsClientId`.
