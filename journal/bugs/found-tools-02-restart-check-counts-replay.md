# found-tools-02: the check before a restart counts an operator that still replays

State: fixed.

**Found by** an independent model tester.

**Symptom.** In a rolling installation after 4,000,000 orders, no order was acknowledged for 10.5 s.

**Cause.** The first fix of [operations-12](operations-12-operator-key-rotation-outage.md) counted an operator from the load of its snapshot.

**Fix.** An operator reports itself as unusable while its role is `RECOVERING`.

**Cost.** The installation must be repeated until the replay has ended.

**Test.** `PartialFailureTest.peersAreNoMajorityWithoutALinkBetweenThemOrWhileOneRecovers`.
