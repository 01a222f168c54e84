# lead-accept-loss-drops-revoked-keys: `registry --accept-loss` forgets revoked keys

State: fixed.

A model review suspected it. The rows of keys that were revoked or issued after the registry's backup stayed lost, because an operator reported each change only until the registry
had taken it. A later `restore` from a source before the revocation made the key work again.

An operator now reports every change since its start again when a receipt shows an accepted loss. Earlier changes are in a snapshot, so the next registered checkpoint rules out
every source that lacks them.

Cost: one integer in memory for each revoked key. `DepositRecoveryTest.reportsTheKeyChangesAgainAfterAnAcceptedLoss` shows it.
