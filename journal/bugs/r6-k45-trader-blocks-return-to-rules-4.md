# Any trader can block a return to rules version 4

State: open.

It was a [chosen cost](../return-to-earlier-rules.md), which a review by a model listed as a bug. One leverage setting aborts every later handoff to version 4.

**Cause.** That version's snapshots have no field for quotes, protection, margin settings or stop terms. A return to version 5 is not affected.

**What a fix needs.** No fix was built. An administrator's command must clear this state, tell the traders, and forbid new state until the handoff.

**Test.** `OpenRuleBugScenarioTest.leverageSettingOfATraderAllowsAReturnToRulesVersion4`, an expected failure.
