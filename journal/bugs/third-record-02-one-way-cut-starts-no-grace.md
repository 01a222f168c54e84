# third-record-02: an outage of gateways that send but receive nothing starts no grace period

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** The packets from the operators to the only gateway were dropped for 7 s. The next price report liquidated a solvent account at once.

**Cause.** Any frame counted as service, and a gateway that hears nothing repeats its hello for 3 s before it closes the link.

**Fix.** A shard's frames count only while it answers the leader's probes. Late replies that keep arriving count, so a long round trip is no outage. A gateway of 864b79d answers no probes, and counts as before.

**Cost.** None.

**Test.** `OutageGraceTest.outageOfGatewaysThatSendButReceiveNothingStartsTheGracePeriod`.
