# A withdrawal's id blocks a margin top-up with the same id

State: fixed.

A model tester showed it on real processes: after `withdrawOrderId=1`, `clientTranId=1` was `ALREADY_EXISTS`.

**Cause.** The key of an entry had only the id's text.

**Fix.** Under rules version 6 it also has the command's template id. An entry from version 5 matches every command until it expires. It costs no memory.

**Test.** `TransferOutcomeTest.eachKindOfCommandHasItsOwnIds`.
