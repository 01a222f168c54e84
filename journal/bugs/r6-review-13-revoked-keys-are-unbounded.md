# The lists of revoked keys had no practical bound

State: fixed.

**Found by** a model reviewer, by reading.

**How it showed.** Owners can revoke millions of keys. Each id stays on the operators' heaps, in one string of `history.toml`, and in the registry's anonymous `GET keychanges`, which holds the tables' lock.

**Cause.** All three keep or return the whole list.

**Fix.** The registry returns and takes pages of 10,000 ids, and refuses an unpaged read that would be incomplete. An operator keeps two bit sets, which the range of key ids bounds.
`restore` leaves out of `history.toml` the registered keys that the restored state has revoked itself, so the file lists only what the restore would undo.

**Cost.** The registry still keeps 35 bytes for each revoked key, as the exchange's state keeps a record.

**Tests.** `RevokedKeyGrowthTest` and `LostKeyChangesTest.listsOnlyTheRevokedKeysThatTheRestoredStateAccepts`.
