# Four owners took all web sessions of a gateway

State: fixed.

**Found by** a model's review, and shown by a model tester.

**How it showed.** Four owners made one call with each of 249 keys. Every other trader's REST cancel then got -1008.

**Cause.** One limit for all keys refused the newcomer. Web connections, market streams and Ed25519 checks were shared by key, which an owner can multiply,
and a gateway shard at `max_connections` refused every login.

**Fix.** `LoginReply` names the owner, and all of these count by owner.

- A new key replaces an idle session, or else one of the owner that has the most. A command gets a session whatever the others hold.
- A web connection counts under its address until a key has logged in, so revoked keys gain nothing.
- Each owner always has 10 Ed25519 checks a second, and its owner key 10 more.
- A login at a full shard closes the oldest connection of the owner that has the most, if that is over 32. It did so [too early](r6-sessions-06-revoked-key-closes-connections.md) at first.

**Cost.** A replaced key logs in again at its next call. With `max_sessions` owners streaming, a further owner's command closes one stream.
1,024 owners with 32 connections each [still fill a shard](r6-sessions-reserved-connections-fill-a-shard.md).

**Failed attempt.** The first fix replaced a session before the newcomer's login, and counted all pending logins as one owner's. A model tester showed that simultaneous
cancels then replaced each other and got -2015. Now a key replaces another once it has logged in, and logins and calls in flight may exceed the limit by 1,000.

**Tests.** `OwnerBudgetTest`, `AccountBudgetTest.aLoginAtAFullShardReplacesAConnectionOfTheOwnerThatHasTheMost`, `AnonymousCallLimiterTest.grantsEachSourceItsGuaranteeBeyondTheLimit`.
