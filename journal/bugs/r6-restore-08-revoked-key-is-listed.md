# After a restore, a revoked key is listed as valid

State: fixed.

A model tester saw `api-key list` show a key of `revoked_key_ids`, which gateways refuse.

**Cause.** The restored engine has lost the revocation, and the list is its reply.

**Fix.** The gateway removes those keys from each `OwnerReply`.

**Cost.** One copy of that reply. Such a key counts toward its owner's limit until the owner deletes it by its id.

**Test.** `OwnerMessagesTest.listsNoKeyWhoseRevocationARestoreHasLost`.
