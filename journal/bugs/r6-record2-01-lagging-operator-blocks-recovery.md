# A lagging operator blocks a recovery while a gateway is excluded

State: fixed.

**Found by** a model tester, on real processes. [The check for readmissions](r6-k02-readmission-record-rolled-back.md) caused it.

**How it showed.** After a site's loss and one more crash, the site's operator returned. It and the survivor stayed `RECOVERING` until the excluded gateway returned too.

**Cause.** The check needs each answering operator's state. This one had downloaded a later snapshot, and installs it only once a leader has sent the entries that no archive has.

**Fix.** Such an operator answers from that snapshot, which is certified and later than its whole log.

**Test.** `WitnessSetTest.operatorThatAwaitsTheLogDoesNotBlockARecovery`.
