# A stop with cancel-on-disconnect fires while its gateway is silent

State: fixed.

**Found by** a model tester, on real processes. A stop opened a position 2.7 s into its gateway's silence.

**Cause.** The [fix for silent gateways](r6-k12-silent-gateway-lets-orders-trade.md) checked only makers.

**Fix.** A covered stop is removed instead of firing. A reduce-only stop is exempt, also while it rests, because a gateway that only pauses must not take a position's protection.

**Cost.** A reduce-only stop can trade until the lease expires. Covered orders still reject post-only orders, since the feed still shows them.

**Test.** `SilentGatewayScenarioTest.onlyAReducingStopFires`; its case that opens a position failed without the fix.
