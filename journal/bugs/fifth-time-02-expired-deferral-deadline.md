# fifth-time-02: a stop with an expired deferral deadline does not wait

State: fixed.

Rules version 5 [keeps the remainder](../stops-and-entry-checks.md) and has no deadline. The rest of this page describes version 4.

**Found by** an independent model tester, on real processes.

**Symptom.** A stop filled 10 of 100 lots, and lost the rest with `MARGIN`, although its other market's price came 10 ms later. The [deadline](lead-stop-cancelled-after-outage.md) caused it, in two ways.

**Fixed: the deadline outlived the mark's recovery.** A retry in a stale market ended the deferral, so no later retry cleared the deadline. Such a retry now defers the order again
(`StopAfterOutageScenarioTest.partialFillIsDeferredAgainIfTheMarkRecoveredAfterARetryInAStaleMarket`). That costs one retry in each round until its market is live.

**Open: an outage during the deferral uses up the deadline,** which is in steady time. No fix was tried. The deadline stays, because without it the stop could wait until a liquidation.

**Test.** `StopAfterOutageScenarioTest.partialFillIsDeferredAgainAfterAnOutageDuringItsDeferral`.
