# A market without positions that reopens after an outage keeps its old reports

State: fixed.

**Found by** a model tester of [the fix for reopened markets](r6-engine5-03-cancel-only-freezes-mixed-marks.md), on real processes.

**How it showed.** Two empty markets were opened after an outage, and gave a hedger leverage at their earlier prices. Cancel-only mode then froze one old mark, and a winner paid a haircut of 1,000.

**Cause.** That fix applied only to a frozen mark, and a market without open interest has none.

**Fix.** It applies to every reopening.

**Cost.** Such a market gives no leverage until its next price.

The tester's script now fails in its set-up, because the leveraged order is refused. A copy whose markets have no index timeout shows no haircut.

**Test.** `OutagePriceScenarioTest.emptyMarketThatReopensGivesNoLeverageAtAPriceFromBeforeTheOutage`.
