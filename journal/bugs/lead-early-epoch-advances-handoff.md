# lead-early-epoch: An early epoch for a lagging operator brings an announced handoff forward

State: fixed.

An independent model tester found it by reading the code, and the simulator showed it.

**Symptom.** An operator of the old cluster that rejoined during an announcement made the handoff happen an epoch early, which can also abort it if
the new cluster is not ready yet.

**Cause.** An announcement names an epoch. `CatchUpPlanner` did not divide busy epochs meanwhile, but did end one for a peer's target.

**Fix.** While a handoff is pending, a target is published only if an epoch has already ended beyond it. An epoch that would fill the log still ends
early.

**Cost.** An operator that rejoins during an announcement replays from the last checkpoint.

**Test.** `CatchUpTargetTest.wipedFollowerDoesNotBringAnAnnouncedHandoffForward`.
