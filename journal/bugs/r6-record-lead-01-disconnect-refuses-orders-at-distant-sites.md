# Between distant sites, a disconnect makes a gateway refuse others' orders

State: open.

A model tester showed it on real processes. With a round trip of 180 ms and one disconnect a second, 285 of 726 orders were `OVERLOADED`. At 100 ms none was.

**Cause.** A disconnect has no output, so it stays in the input queue for up to two barriers. `InputSender.getQueueDelayNs` counts that wait, which passes the limit of 500 ms.

**What a fix needs.** No fix was built. The delay must be measured at the oldest input that awaits an output, or a barrier must directly follow such an input.

**Test.** `OpenClusterBugTest.disconnectRefusesNoOrderBetweenDistantSites`, an expected failure.
