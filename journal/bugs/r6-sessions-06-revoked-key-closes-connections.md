# A revoked key's refused logins closed another owner's connections

State: fixed.

**Found by** a model tester. [The budgets by owner](r6-stress-02-owners-take-all-web-sessions.md) caused it.

**How it showed.** At `max_connections = 64` a maker held 60 connections. A revoked key sent 30 logins at once, which were all refused, and 26 of the maker's connections were closed.

**Cause.** A shard made room when a login arrived. A revoked key passes the check of its proof, and only the engine refuses it. Three more faults of the kind were found by reading, and confirmed by tests:

- The owner was unknown then, so the owner that had the most replaced its own next connection at each reconnect.
- A session's revalidation counted as a second connection.
- In the web API a refused login left a closed session that counted as replaceable. A read was then admitted at `max_sessions`, and closed another owner's only stream.

**Fix.** A login replaces a connection only after the engine has accepted it, and only one that cannot replace it in turn: of an owner that has over 32 and at least two more,
or of its own owner if the new key has `manage` or `risk` and the old one less. So a runaway program cannot keep its owner's kill switch out. The web API ignores closed sessions, and replaces them first.

**Cost.** At a full shard, an accepted login that can replace nothing has already taken its session. It is closed with `SESSION_LOST`, and counts as a disconnect.
At most 64 logins wait beyond the limit, because each needs room for a disconnect in the input queue. Further ones get `UNAVAILABLE`, also while a revoked key's logins hold those 64.

**Tests.** `FullShardTest`, `OwnerBudgetTest.aRevokedKeyNeitherReplacesAStreamNorAdmitsAReadThatDoes`.
