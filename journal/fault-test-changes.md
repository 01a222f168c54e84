# Changes to fault tests

A fault test that fails may be changed only if the test was wrong, and someone else must check the change. A second model
read the 17 commits that changed the simulator, the checker, the audit or the process tests up to 6e0b0d7. Its verdicts
are model-labelled. None hides lost data or a wrong answer.

| Commits | Verdict | What remains |
| --- | --- | --- |
| 0e3d97f, a64d459, 1e1e5bf, ec1af57 | Wrong tests, replaced by equally strict ones | |
| bf360b4, b92a540, 50945ec, b38e2b2, 946ade1 | Stricter or additive | |
| 58bedf2, 26138d7 | No fault test affected | |
| 4780b11 | Weaker: the audit announces through the registry's API, with a larger lag limit and shorter link cuts | `upgrade announce` just before an epoch ends is aborted instead of choosing a later epoch |
| 3572ddb | A valid precondition, with no replacement for the case that it excludes | A starting operator waits 1 s for an unreachable peer before it restores; a gap of 1,016 ms was seen |
| 48ba34a | Partly weaker: the gap check now needs connected gateways, and exempts client reconnects | A rebooted operator can be elected before the gateways have reconnected to it, which lengthens that failover |
| d1d5643 | Weaker on few cores: a longer election timeout, a lower rate and no upgrades | The audit's defaults differ by machine size |
| 6083525 | Narrow: snapshot I/O errors are tolerated at start, and a repair ends overlapping stalls | |
| cb1e337 | The process tests skip the compiler warm-up | Only the benchmark and acceptance tests restart operators with it; it took 43 s on saturated cores |

## Restorations

These changes were made later, and their verdicts are the author's.

| Commit | Change to the system | The test now |
| --- | --- | --- |
| 4780b11 | `upgrade announce` chooses an epoch that blue can still learn of, and blue waits for green's lag to fall | The audit uses the command and the default settings. So does the process `UpgradeTest`, which had both limits at 500 ms |
| 3572ddb | A start waits only for a majority's snapshot lists | The precondition stays, since a missing operator is a second fault. `startingOperatorDoesNotWaitForAnUnreachablePeer` covers the excluded case |
| 48ba34a | Gateways probe a silent link, and a started operator does not campaign before they reconnect | No precondition on gateways, and a client's reconnect has the gap limit again |
| 6083525 | A failed deletion of a damaged snapshot file no longer stops a start | No error of the snapshot disk may stop an operator, and a repair ends no other fault's stall |
| cb1e337 | A start waits at most 3 s for the compiler warm-up | `ClusterFaultTest` restarts a leader with it. The other restarts skip it, to keep the suite's duration |
| d1d5643 | None | **Not restored.** With under four cores the audit still uses a longer election timeout, a lower rate and no upgrades. An election timeout that grows while leaders keep changing might remove the need; it was not built |

`WitnessTest.neverConnectsToAGenerationBeforeItsWatermark` was replaced, because a gateway now connects to that
generation as a witness. The new test requires that it sends no input or query there.

The audit's partitions of the registry had never had an effect: the registry's client ignored the port redirects. It now
uses them.
