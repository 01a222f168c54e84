# A deficit stays uncovered while its account has a position in a halted market

State: open.

A model tester found that the tests of this property had been changed for rules version 6. In their original form they fail.
Version 5 collects such a deficit's cover at once. Version 6 collects it when the market opens or is settled, which has no time limit.

**Effect.** If the deficit exceeds what the fund may pay, all gains since the move stay held meanwhile, so traders cannot withdraw them.
After a return to rules version 4 during the halt, nobody pays the haircut. In the test the fund then pays all 1,500, although its cap is 1,000.

**Cause.** The deficit is [provisional](../../docs/trading-rules.md#stale-marks), and no haircut collects that. Rules version 4 has no cap.

**Why it stays.** A haircut at a stale mark can [pay for a deficit that never existed](r6-k04-stale-mark-liquidates-hedged-account.md). No fix was built. A return with an open claim [needs consent](r6-engine-lead-09-return-forgets-transfer-ids.md).

**Tests.** These are expected failures:

- The three `deficitsAreCoveredInFrozenMarkets` searches of `CollusionTest`. The one with administration commands fails at 13 of its 250 seeds.
- `GainHoldScenarioTest.fundKeepsTheCoverOfADeficitWhileItsMarketSettles`.
- `ProvisionalDeficitScenarioTest.deficitInAHaltedMarketIsChargedOnceWhileItsGainsAreHeld`.

The searches pass if the colluders first withdraw what they can and the market then reopens. `GainHoldScenarioTest.winnerPaysADeficitWithoutCoverWhenItsMarketSettles` passes too.
