# Cancel-only mode freezes a mix of prices if the markets were not open at the outage

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** Two markets were cancel-only during an outage, and were then opened. After one's first price, the administrator set both to cancel-only, as the runbook advises. The other mark stayed at its old price, and a winner paid a haircut of 1,000 for a hedger's deficit that never existed.

**Cause.** An outdated mark follows its index in cancel-only mode only if the market was open when the outage ended.

**Fix.** Under rules version 6, a market that reopens during the grace period counts as open at that time.

**Cost.** Its reports from before the outage are then stale, so it gives no leverage until its next price, like the other open markets. [One case](r6-final5-02-reopened-market-is-live-at-mixed-index.md) still does.

**Test.** `OutagePriceScenarioTest.modeChangeAfterAnOpeningFreezesNoOutdatedMark`. Its first version passed without the fix, because it opened the markets in the millisecond at which the outage ended.
