# Any trader can block a return to rules version 4

State: fixed.

It was a [chosen cost](../return-to-earlier-rules.md), which a review by a model listed as a bug. One leverage setting aborts every later handoff to version 4.

**Cause.** That version's snapshots have no field for quotes, protection, margin settings or stop terms. A return to version 5 is not affected.

**What a fix needs.** No fix was built. An administrator's command must clear this state, tell the traders, and forbid new state until the handoff.

**Why the state cannot just be dropped.** Version 4 has one balance for each account. A return can merge an isolated position into it, which puts the cross cash at a risk that the trader excluded, or close the position by force.
Dropping a leverage, a protection or a stop's terms likewise removes a limit without notice. The expected failure asks for that of a leverage, so it should change with the command. Until then the handoff aborts and loses nothing.

**Why consent is not enough.** The [consent to a return](r6-engine-lead-09-return-forgets-transfer-ids.md) could also void the orders of quotes, protection and scopes, and drop a leverage. That was not built, because any trader could still block the return.
One deposit with an owner key creates an account from 40,000,000 on, and version 4 has none above 4,194,303. That id names the wallet that receives its withdrawals, so it cannot be changed. A full fix must close such accounts by force.

**Test.** `OpenRuleBugScenarioTest.leverageSettingOfATraderAllowsAReturnToRulesVersion4` was an expected failure.

**Ended.** [The rules no longer go back](../upgrade-in-two-steps.md), so the consent and the tests of such returns are deleted. A stored return replays with the loss that it had.
