# A gain in another market is cut while half of the fund remains

State: open.

It was a documented limit, and a model tester showed it on real processes. With a fund of 20, a gap left a deficit of 19. An account in another market got a haircut, and the fund kept 10.

**Cause.** A market [draws at most half of the fund](../insurance-cap.md), and haircuts take from all gains since the gap. The cap's window is fixed, so two gaps around its end draw three quarters.

**What a fix needs.** No fix was built. Haircuts must take that market's gains first, and the window must slide. The test covers only the first.

**Test.** `OpenRuleBugScenarioTest.gapCutsNoGainInAnotherMarketWhileTheFundCanPay`, an expected failure.
