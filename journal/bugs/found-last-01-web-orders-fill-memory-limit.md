# found-last-01: rejected web orders fill the memory limit

State: open.

An independent model tester found it on real processes. It is what remains of [kb21](kb21-state-exceeds-memory.md).

**How it showed.** One account without funds sent 900 reduce-only REST orders a second. Their rejections took 4.3 times a `max_state_bytes` of 2 MB within 70 s, and other accounts' orders
and withdrawals were refused.

**Cause.** Each rejected or closed web order takes 136 bytes for 10 minutes, and memory pressure limited neither. That is 82 MB for an account at the default rate.

**Partial fix.** Under pressure a rejection is kept for a minute, so an account's rejections settle at 8 MB. The tester's limit is below even that.

**What remains.** That minute, and closed web orders. Not keeping a rejection lets a delayed attempt execute (clients-05), and forgetting a closed order lets a retry execute twice.
Refusing the account's web orders in the engine creates rejections again, and keeps it from closing a position (new-web-03). The fix to try is a lower request rate at the gateways
under pressure, because a refusal there needs no record. Until then the administrator can lower the account's rate.

**Cost.** Under pressure, a retry of a rejected order can execute after a minute instead of after ten.

**Tests.** `MemoryPressureScenarioTest.rejectionOfAWebOrderIsKeptForOnlyAMinute`. `GlobalLimitsTest.webOrdersOfOneAccountStopGrowingTheStateUnderMemoryPressure` shows the rest, as an
expected failure.
