# A return to earlier rules loses nothing, or is aborted

## Problem

A release is rolled back by a handoff to its rules version, whose snapshots have no field for later state. The first conversion for
version 5 made a partly filled stop that waits again into an order for its remainder. REST and the history then understated its
executed quantity, which is a wrong answer. Quotes, protection and cancel scopes raised the same question with money at stake.

## Options

The first was built for stops and removed in 1ef13a51. The next two were not built, so they have reasons and no numbers.

| Option | Effect | Outcome |
| --- | --- | --- |
| Drop the fields that version 4 lacks | A stop forgets its fills. Quotes rest as ordinary orders without their protection, so one sweep fills them all. A disconnect cancels other sessions' orders and stops again | Rejected: the trader is not told |
| Cancel the affected orders at the handoff | It needs events outside any batch, in both clusters. Protection and scopes are settings, so a later order would still be placed under a setting that has ended | Rejected |
| An administrator's command that clears this state, and forbids new state, before the handoff | A new command, a new mode and its checks on the order path, for use in one rollback | Not built |
| Abort the handoff while any such state exists | Nothing is lost and blue trades on. The rollback may be impossible | Chosen: 1ef13a51 for stops, 3a681f94 for quotes and scopes |

Safety and availability conflict here, and the choice is safety. One function, `ExchangeState.getMinRulesVersion`, names all such
state. The leader reads it until the handoff commits, so it also sees the sealed state, and `setRulesVersion` throws below it. It
reads counters, apart from the pending cancels that spare stops. 1ef13a51 replaced a scan of all orders by one of them.

## Cost

Any trader can prevent a return to version 4, by accident too. A quote or an owned order ends with a cancel. Protection and a disconnect
scope stay until their account removes them, and the administrator has no command for that. The first margin setting, fee tier,
key with the `risk` or `manage` scope, or stop with the new terms prevents a return permanently.

So a rollback is dependable only before the rules change. An operator that wants to keep that option hands off to the new release with
`--rules-version 4` first, under which these commands are `MALFORMED`, and to version 5 once the release has proved itself. After that,
a fault is repaired by a handoff to a corrected release under version 5.

`StopRemainderScenarioTest`, `QuoteScenarioTest`, `IsolatedMarginScenarioTest`, `OwnerScenarioTest` and `PositionStopScenarioTest`
check the minimum version for each kind of state.
