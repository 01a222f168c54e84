# handoff-06: Two followers without gateways leave no active cluster

State: fixed.

**Found by** an independent model tester.

**Symptom.** Two of five old operators were cut off from the gateways. Blue retired, and green never became active.

**Cause.** An operator exports `COMMIT` only after a gateway has answered it. `LogImporter` avoided only its previous source and
preferred followers, so it alternated between those two.

**Fix.** `SourceRotation` selects no source twice before it has selected all. Earlier requests stay open, as
[handoff-08](handoff-08-distant-cluster-never-imports-commit.md) describes.

**Cost.** Each silent source adds a quarter of blue's election timeout to the gap.

**Test.** `HandoffNetworkTest.greenImportsCommitFromAnyOperatorThatExportsIt`, with up to four of five operators cut off.
