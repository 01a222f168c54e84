# Between distant sites, a disconnect makes a gateway refuse others' orders

State: fixed.

A model tester showed it on real processes. With a round trip of 180 ms and one disconnect a second, 285 of 726 orders were `OVERLOADED`. At 100 ms none was.

**Cause.** A disconnect has no output, so it stays in the input queue for up to two barriers. `InputSender.getQueueDelayNs` counts that wait, which passes the limit of 500 ms.

**Fix.** The delay is that of the oldest input that awaits an output. A barrier that is repeated after 1 s also keeps its id: the reply to
the first was ignored, so with replies slower than that no barrier ever ended.

**Cost.** None.

**Test.** `DistantSitesTest.disconnectRefusesNoOrderBetweenDistantSites`.
