# found-tools-06: on a busy host a rolling restart stops the only running gateway first

State: fixed.

**Found by** an independent model tester.

**Symptom.** No order was acknowledged for 6.3 to 6.6 s.

**Cause.** The command read the statuses once, from a cold JVM, with a timeout of 1 s. The running gateway then counted as not ready.

**Fix.** That read waits 10 s.

**Cost.** A restart waits up to 10 s for a hung server.

**Test.** `LocalClusterTest.restartsAStoppedGatewayBeforeOneThatAnswersSlowly`.
