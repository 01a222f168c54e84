# A client's `minId` could take the last key id

State: fixed.

**Found by** a model's review of the owners' commands.

**How it showed.** A gateway of b9a7f895 does not overwrite `minId`. Through one, a `manage` key could create the last key id, after which nobody could create a key.

**Cause.** The engine trusted `minId`, and every later id followed the highest.

**Fix.** Under rules version 6 a new key takes the lowest unused id of [the engine's range](r6-ledger-01-sub-account-takes-funded-id.md). `minId` bounds only its own command, and is ignored outside that range.

**Cost.** None measured.

**Test.** `IdRangeScenarioTest.minIdOfOneSenderUsesUpNoIdsOfOthers`.
