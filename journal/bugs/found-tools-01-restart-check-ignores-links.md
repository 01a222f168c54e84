# found-tools-01: the check before a restart passes although the other operators refuse each other

State: fixed.

**Found by** an independent model tester.

**Symptom.** With a new TLS key installed out of order, the installation restarted the leader, and no order was acknowledged for 3.8 s.

**Cause.** The first fix of [operations-12](operations-12-operator-key-rotation-outage.md) tried the peers' keys from this host, and not between the peers.

**Fix.** Each operator tells its peers which links it has. The check asks only the operator that is to restart.

**Cost.** One field in `PeerStatus`.

**Test.** `PartialFailureTest.peersAreNoMajorityWithoutALinkBetweenThemOrWhileOneRecovers`.
