# After a restore, a revoked key is listed as valid

State: fixed.

A model tester saw `api-key list` show a key of `revoked_key_ids`, which gateways refuse.

**Cause.** The restored engine has lost the revocation, and the list is its reply.

**Fix.** The gateway clears those keys' scopes in each `OwnerReply`.

**Failed attempt.** It first removed them from the reply. A model tester filled an owner's limit with 256 such keys, whose ids no read gave any more.

**Cost.** One copy of that reply. Such a key counts toward its owner's limit until the owner deletes it by its id.

**Test.** `OwnerMessagesTest.listsAKeyWithoutScopesIfARestoreHasLostItsRevocation`.
