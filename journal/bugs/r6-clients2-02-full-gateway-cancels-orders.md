# A login that a full gateway turns away cancels the account's orders

State: fixed.

**Found by** a model tester, on real processes. [The replacement after acceptance](r6-sessions-06-revoked-key-closes-connections.md) caused it.

**How it showed.** One owner held all connections of a shard. Its next login, with cancel-on-disconnect, was closed, and all its orders were cancelled. The SDK's return to its first gateway did the same.

**Cause.** The shard learnt the owner only from the accepted login, which had ended the earlier connection and armed the cancellation.

**Fix.** A shard remembers the owners of recent keys, and answers such a login with `UNAVAILABLE` before the engine sees it. An accepted login always stays. If its key was unknown and its owner has the most, it replaces one of that owner's connections, if possible one without cancel-on-disconnect.

**Cost.** Each shard keeps up to twice `max_connections` keys. It can hold up to 64 sessions beyond that limit.

**Test.** `FullShardTest.theOwnerThatHasTheMostDoesNotReplaceItsOwnConnections`, which expected the close, and `aNewKeyOfTheOwnerThatHasTheMostReplacesAConnectionWithoutCancelOnDisconnect`.
