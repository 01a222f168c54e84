# After a restart with the registry down, an alarm names epoch 0

State: fixed.

**How it shows.** The operators restart during an outage of the registry, and the leader reports "No checkpoint was registered after epoch=0", although it had seen later ones registered.

**Cause.** `RegistryPublisher` keeps the latest registered checkpoint only in memory, and `OperatorReporter` takes its initial 0 for an epoch.

**Fix.** The alarm then says that the operator has seen no registered checkpoint since its start.

**Cost.** None.

**Test.** `OpenClusterBugTest.restartWithoutTheRegistryNamesNoFalseEpoch`.
