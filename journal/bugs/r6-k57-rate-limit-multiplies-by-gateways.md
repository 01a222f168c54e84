# An owner gets its rate limit at each gateway

State: open.

**Found by** a model's review.

**How it shows.** An owner that uses n gateways can send n times its rate limit.

**Cause.** Each gateway has its own token buckets, and gateways exchange no state.

**Designs considered, and not built.** An equal share for each gateway cuts a program with one connection to 1/n of its limit, and loses a share with each failed gateway.
A bucket in the engine rejects a request only after the log has carried it, so it protects nothing. A fix needs the leader to report each owner's use to the gateways.
Under overload a shard already refuses the owners with the most waiting requests first, and refuses cancels last of all.

**Related, and fixed.** One owner could use all Ed25519 checks of a gateway; see [the web sessions](r6-stress-02-owners-take-all-web-sessions.md).

**Test.** `AccountBudgetTest.twoGatewaysShareTheRateLimitOfAnAccount`, an expected failure.
