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

## The second check

A third model, which wrote none of the changes, read every later change to those tests and to `GapListTest`, from 4b2dc9e
on. Its verdicts are model-labelled. None hides lost data or a wrong answer.

### Earlier weakenings

| Commit | Change to the system | The test now | Verdict |
| --- | --- | --- | --- |
| 4780b11 | `upgrade announce` chooses an epoch that blue can still learn of, and blue waits for green's lag to fall | The audit and the process `UpgradeTest` use the default settings. The audit uses the command, except where it must know the time in advance | Restored. The audit's lag limit of 250 ms became the default's upper end, so a new simulator test holds the gap to 50 ms while green stalls |
| 3572ddb | A start waits only for a majority's snapshot lists | The precondition stays, since a missing operator is a second fault. `startingOperatorDoesNotWaitForAnUnreachablePeer` covers the excluded case, at 300 ms | Restored |
| 48ba34a | Gateways probe a silent link, and a started operator does not campaign before they reconnect | No precondition on gateways, and a client's reconnect has the gap limit again | Restored |
| 6083525 | A failed deletion of a damaged snapshot file no longer stops a start | No error of the snapshot disk may stop an operator, and a repair ends no other fault's stall | Restored |
| cb1e337 | A start waits at most 3 s for the compiler warm-up | `ClusterFaultTest` restarts a leader with it. The other restarts skip it, to keep the suite's duration | Restored in one test |
| d1d5643 | None | With under four cores the audit still uses a longer election timeout, a lower rate and no upgrades. An election timeout that grows while leaders keep changing might remove the need; it was not built | **Not restored** |

### New changes

| Change | Verdict |
| --- | --- |
| Simulator: `RollbackTest`, new scripts in `KnownFailuresTest` and `UpgradeTest`, and green cut off while blue loses a disk | Additive |
| Audit: `--handoff-matrix`; no inactive operator may lead after an upgrade; a refused announcement is no longer repeated | Stricter. The matrix has no gap limit in the three cases in which the active cluster has no majority, which P9's limits exclude; those check P10 |
| Audit: partitions of the registry, which had never had an effect because its client ignored the port redirects | Stricter |
| `WitnessTest.neverConnectsToAGenerationBeforeItsWatermark` was replaced, because a gateway now connects to that generation as a witness | As strict: nothing but a hello may be sent there, although it has a leader |
| Process `UpgradeTest`: the divergent operator is made the leader, and the next release adds a field to the state | Stricter |
| `RunbookTest` was split into three classes | The same assertions, and a test of the rotation |
| `GapListTest`: the gap is the median of the busiest workers' own gaps, and the test allows it 1 ms of overstatement in place of 0.5 ms | The old definition was wrong on many machines, where clock offsets shortened an outage. The new figure is never below the old exact one, which the test still requires, so it is stricter on the system |
| `RegistryRoutesTest.refusesOversizedBodies` moved to `RegistryServerTest` without its case of 64 MiB | **Weaker**, and repaired: the case is back, and the audit checks both limits |
| c9d452e, eddcd06: the bench's liquidation monitor allows for one funding payment when a fill arrives within 0.5 s of it, and ends a breach that funding cures | A measurement, not a fault test. Its model was wrong about funding. The first is looser: a breach smaller than that one payment goes untimed until the account's next fill. The second still counts the time up to the cure |

## Changes for starved CPUs

[Starved CPUs](starved-cpus.md) has the reasons. These are listed by their author, for a check by someone else.

| Change | Effect |
| --- | --- |
| The process tests' blocking calls wait up to 90 s for a final outcome, and resubmit a refused or expired command | They no longer assert a latency of 800 ms. `RecordingTrader` still records every refusal and unknown outcome. The simulator's `RollingRestartTest` asserts the limits of a rolling restart |
| `BackupRunbookTest` submits the fatal order through a future, and the divergent fill as a blocking call | The same assertions |
| `KeyRunbookTest` announces for the earliest epoch instead of four epochs ahead | The same abort, without a race against the registry |
| The process tests' JVMs use the first-tier compiler and the serial collector; `BenchTest` skips the warm-up too | Less coverage of the production JVM. One leader restarts with it, and with CPU placement |
| `LiquidationDeterminismTest` has heaps of 1,024 to 1,624 MiB in place of 700 to 1,300 | They still differ |
| Audit: an election timeout of 100 ms on every machine | Restores part of d1d5643. The lower rate stays, and so does the omission of upgrades under four cores: on 2 CPUs they passed, but a new cluster needed 100 s of the 120 s allowed |
| Audit: a guard's login is repeated after `UNAVAILABLE`; the replayed login is a valid one for an earlier challenge, with the next connection number | The same expected answers |
| Simulator: the fault `CLUSTER_CPU_STARVATION` and `StarvationTest` | Additive. Each seed's mixed faults differ from before |
| Web load: an unknown outcome is repeated, and the order of a repeated call is not checked | The run is checked where it was reported as unchecked |
| `WebClient` repeats a read that is refused with -1008 | A slow login no longer fails a web test |

## The third check

Another model, which wrote none of them, read every changed test since a0648bb, those above among them. No test was deleted.
Its verdicts are model-labelled. None of the changes hides lost data or a wrong answer.

| Change | Verdict |
| --- | --- |
| The process tests' blocking calls wait and resubmit | **Weaker** on latency and refusals, which they asserted by accident. As strict on outcomes: `GatewayLifecycleTest` compares the open orders with the acknowledged ones, so a resubmission that executed twice would fail it. That a rolling restart refuses nothing is now asserted only in the simulator, with a stricter limit |
| The process tests' JVM options | **Weaker**: no second-tier compiler and no ZGC, except for one restarted leader, two operators of `LiquidationDeterminismTest` (the compiler only) and the acceptance tests. The audit has the same gap |
| `WebClient` repeats a refused read; the CCXT scenarios wait for each login | Looser only on the time of a login. Status 503 is code -1008 alone, and every expected value and error code stays |
| The CCXT retry goes to both gateways; `KeyRunbookTest` checks a revocation; `MerkleTreeTest` has sizes around the stored levels; the bound `worst_second_p99_ms` | Stricter |
| `BackupRunbookTest`, `TradingExchange`, `SnapshotRecoveryTest`, `OutageRunbookTest`, `KeyRunbookTest`'s announcement | As strict. The divergent fill's result is now awaited |
| `LiquidationDeterminismTest` | As strict: its options follow the pom's, so the three collectors and both compilers still apply |
| `ModuleDependencyTest` moves `transport` before `telemetry` | As strict: `engine` and `consensus` are now barred from it by name |
| `CpuDemandTrackerTest`, `CpuPlacementTest`, `CpuChooserTest` | They follow a changed policy, with exact values. No fault test |
| `ExchangeClientTest` expects `IncompleteBatch` for a partly executed batch | A wrong test, replaced by a stricter one: it had required a refusal there |
| Ports that stay bound; new signatures in `IndexesTest`, `RegistryRoutesTest` and `RequestFuzzTest` | The same assertions |
| Audit: 100 ms on every machine | Stricter. The audit's 200 faults in `docs/guarantees.md` predate it |
| Audit: a login is repeated after `UNAVAILABLE`, within the guard's timeout | As strict. The replayed login has an unused connection number, so only its challenge can reject it |
| Audit: a body limit of 65 MiB | As strict: it follows the server's limit |
| Simulator: `CLUSTER_CPU_STARVATION` | Additive. With no starvation it draws no random number, so scripts keep their schedules; seeds that draw faults change |
| Web load: repeats | Stricter overall, since such a run was unchecked. A repeated cancellation accepts "unknown order", and -1021 counts as a refusal |

## Restorations

These are listed by their author, for a check by someone else.

| Change | Effect |
| --- | --- |
| `TestExchange` uses the SDK's defaults and an election timeout of 100 ms in place of 300 | A refusal fails a command. A blocking call still waits out an unknown outcome, for 10 s in place of 90 |
| `GatewayLifecycleTest` takes each order's first answer, and `ClusterFaultTest` has a rolling restart of the operators | Neither allows a refusal or an unknown outcome |
| The audit has the same rate and scenarios on any machine, and the JVM options of the systemd units | Restores d1d5643. On 2 slow cores it passed in 423 s with CI's first-tier options. With the production options one upgrade attempt took 4 minutes there, and the run was stopped. On 6 cores they passed 10 faults with `--timing` |
| CI's audit uses first-tier options | The acceptance tests kill a leader and upgrade with the production ones |
| The audit always starts with a failover, a handover and an upgrade; the simulator has four new faults | Additive. Each seed's faults differ from before |
| The handoff matrix delays each sync by 25 ms, in place of a random 0 to 25 | The same expected outcomes and a longer gap. A short delay could end a step before its fault began |

## The fourth check

Another model, which wrote none of them, read every change from 864b79d to bb49b4a of a test, simulator check or audit check that
existed then. Its verdicts are model-labelled. The two repairs are its own, and nobody else has checked them.

| Change | Verdict |
| --- | --- |
| `CatchUpTargetTest`: "has no state after 5 s" became "has one" | **Weaker**, and repaired. The assertion was the test's precondition. The follower now had a state within 50 ms and never waited for a checkpoint, so the bound on that wait was untested. It misses 9,000 orders in place of 3,000, waits 10 s, and has the original assertions |
| `ExecutionHistory` lets an executed batch be replaced if a crash found it unsynced | **Weaker**, and repaired. Execution during the sync needs an exemption, but one operator's crash also exempted batches that the others had committed. The simulator now also checks that no committed entry is replaced |
| `ClockJumpTest` restarts the operators under the wrong clocks, and runs 2 s longer | As strict: without the restart the log no longer gets ahead, and the alarm proves that it did. It requires four epochs in place of one |
| The simulator's and the audit's forward clock steps | Unchanged, but shorter than the 10 minutes after which log time follows them. A new case of `ClockJumpTest` covers that jump under load |
| `LogClockTest` | As strict: exact values for a changed policy. The median cases start with the wrong clock, so the step filter cannot pass them |
| `BoundaryTest`, `LimitsTest`, `RiskScenarioTest`, `MatchingScenarioTest`, `ClosedOrderLimitTest` | As strict: exact values under rules version 3. Three cases stay on version 2. Idle accounts keep the scans spanning batches |
| `StreamAuditor` exempts settlement fills from its margin check | As strict: only in a settling market |
| `TestExchange`, `GatewayLifecycleTest`, `RecordingTrader`, `ClusterFaultTest` | Stricter. The SDK's and the election's default timeouts are back, nothing is resubmitted, and a rolling restart must refuse nothing. `RollingRestartTest` changed in a comment only |
| Audit: the full rate and upgrades on any machine, the production JVM options, new faults, REST traders, a fixed sync delay in the handoff matrix | Stricter. In CI the audit keeps its former JVM options, and the acceptance tests fail over and upgrade with the production ones |
| Simulator: new faults, a feed shard, a mirrored registry | Additive, so seeds draw other schedules. A cut from the gateways is never combined with a rollback, which is a documented limit |
| `RegistryCrashTest` | As strict, at the journal's three crash points. Its two removed cases are in `DatabaseTest` and `DiskFaultTest` |
| `LinkFuzzTest`, `SnapshotRestoreTest`, `WithdrawalTest`, `ElectionTest`, `OutageRunbookTest` | Stricter |
| `SliceCounterTest`, `FillHistoryTest`, and one case each of `InputValidatorTest` and `EpollNetworkTest` | Deleted with their code |
| `DeploymentBuilderTest` | No fault test. It no longer checks that a remote operator's first log is not preallocated |
| `EvidenceCollector` skips the sums over all clients when a load worker is lost | As strict: the report lists P2 as unchecked, as it did for a missing result |
| `SuccessorChooserTest`, which is newer, expects a handover for one missing shard after 360 ms in place of 160 | It follows a changed policy, with an exact value. No limit of a fault test changed |

Both repairs can fail. `CatchUpTargetTest` does when each save renews the wait again, and the commit check reports the
revoked commits of `RollbackTest` when their exemption is removed.

## Bounds of the true time, funding and receipts

| Change | Verdict |
| --- | --- |
| `ClockJumpTest.ordersContinueWhileLogTimeFollowsALastingForwardStep` steps by a day in place of an hour | As strict: an hour is now confirmed after 36 s, and a day keeps the jump at 600 s, under load |
| `LogClockTest`, `StepFilterTest` | Exact values for the changed policy. They also assert the bounds |
| `LimitsTest` applies five funding rates in place of six | As strict: the sixth did nothing. `FundingLimitTest` requires its refusal |
| The gateway tests' `TestOperator` reports a time that advances | No assertion changed. Its constant time looked like a step |
| `WithdrawalTest` takes its backup after the operators have stopped | It had restored a backup that lacked checkpoints, and expected service. A further step now requires that such a backup is refused |

## Earlier publication of feed events

It shifted the simulator's random draws, which exposed two tests that depended on them.

| Change | Verdict |
| --- | --- |
| `ClockJumpTest` accepts an alarm with `offsetMs=-3600000` | As strict: that is the exact offset, which the prefix `-359` excluded. The number of digits is now checked too |
| `CatchUpTargetTest` slows the restarted follower's snapshot disk for 5 s | As strict: every assertion is unchanged. Its precondition was a race between the follower's load and the leader's status. It still fails when each save renews the wait |

## A lost batch that executes after its replacement

Seed 210355 (`MIXED_FAULTS`, at 4d871a9) reported two executions of one position. The leader had sent a batch to a paused follower and
failed before its sync. The follower woke 380 ms later, executed that batch, learned of the new term, and restored its state, as
[designed](execution-during-sync.md). Nothing was released. `ExecutionHistory` allowed a lost batch only before its replacement, and
now allows either order. Its check that all operators commit the same entries is unchanged.

## The fifth check

Another model, which wrote none of them, read every change since 5c9cd1b of an existing test, simulator check or audit check. The
bench's checker and the workloads' bounds did not change. Its verdicts are model-labelled. The two repairs are its own, and nobody
else has checked them. Only the first four rows were declared above.

| Change | Verdict |
| --- | --- |
| `ExecutionHistory` accepts a lost batch after its replacement | The old check was wrong, but the new one was **weaker**, and is repaired: it ignored the late execution's outputs. Each execution is now compared with every earlier one of its position |
| `ClockJumpTest`, `LogClockTest`, `StepFilterTest`, `TestOperator` | As strict: exact values for a changed policy. Under rules version 2, log time now follows a forward step of up to an hour at once, as the release did |
| `LimitsTest`, `WithdrawalTest` | As strict. The sixth rate and the old backup are now required to be refused |
| `CatchUpTargetTest` | As strict: the slow disk only establishes the precondition, and ends before the timed wait |
| `SimulationTest.snapshotDownloadLeavesAPeerThatIsCutOff` pinned a seed, whose schedule changes with any new random draw | **Ineffective**, since an unknown commit, and repaired. It passed with the stall detection removed. `SnapshotRestoreTest.finishesADownloadAfterAPeerFreezes` replaces it: that allows 1 s in place of 6, and fails without the detection |
| Simulator: the three scenarios without an upgrade run rules version 3 | As strict. The upgrade scenarios and the scripts still start on version 2 |
| `PartialFailureTest` requires no refusal or unknown outcome when a gateway is cut off | Stricter: it had allowed them for a second |
| Handoff matrix: breakpoints in the log writes replace polling, and the error for a slow machine is gone | As strict. A blocked write holds each step until its fault begins, and an earlier abort is a violation. `green_sealed` now means written by a majority rather than committed, which `reported` covers. A late fault at `boundary` can find `SEAL` appended, but not written |
| Handoff matrix: two more required aborts, all shards connected to the retired cluster, a refused public read, upgrades to and from five operators | Stricter |
| Audit: the new cluster must reach every gateway before the announcement | As strict: `upgrade announce` has that precondition |
| Audit: a heap option is omitted; the planted retry bug zeroes both retentions | As strict |
| `ReleaseUpgradeTest`, `KeyCustodyUpgradeTest` | Stricter: no manual copy, the first fill must be imported, and an announcement without an archive is refused |
| `BoundaryTest` | 4d871a9 enlarged its fund for a daily limit, and 08858a1 removed both. It now has one more assertion |
| `SolvencyScenarioTest`, `ClosedOrderLimitTest`, `RegistryCrashTest`, `ReplacedHistoryTest`, `AdministrationTest`, `HistoryIndexTest`, `RandomHistory` | The same assertions, with more cases |
| `CpuPlacementTest` | It follows a changed policy, and asserts both sides of it. No fault test |
| The recording under rules version 3 | Recorded again for unreleased rules. That of the release is unchanged |

Three checks went beyond reading:

- The released engine executed 1,500 of the release's random histories, 616,606 batches. Under rules version 2 the present engine had the
  same output hash and next deadline after each batch, and the same snapshot hash at every 50th, where it was also restored.
- No test restored many accounts' orders on several threads. `ConcurrentRestoreTest` does, and fails without the lock on the conditions.
- Simulator seeds 210,000 to 211,499 passed with the repaired `ExecutionHistory`.

## The reference model under rules version 4

An independent model reviewer, which wrote none of them, read the changes since 4cf8e2c of `OrderEntry`, `Sessions` and `Pricing`, and compared
them with the trading rules. The repair is its own.

| Change | Verdict |
| --- | --- |
| `OrderEntry`: kept rejections, memory pressure, reserved levels, check 17, the two matching commands, withheld orders | They follow the rules. Each tests for version 4, or needs an input or a step that only version 4 has |
| `Sessions`: timed disconnects and shard losses, superseded connections, skipped commands | They follow the rules. Earlier versions keep the window of 32 and the whole grace period |
| `Pricing`: holds before a change, `capPpm`, samples of orders that can trade | They follow the rules. A hold now begins before its move is recorded in every version, which changes nothing before version 4 |
| `ComparingExecutor`, `StreamAuditor`, `CommandGenerator` | Unchanged, so the comparison is as strict |
| `DifferentialTest` | **Weaker** for the released rules, and repaired. Every history had started under version 3, and two thirds stayed there. They all started under version 4, so version 3 had an expected quarter of its earlier batches, and no check of the outcomes reached. Each seed now starts under each version, and the outcomes are checked under 3 and 4. It found no difference |

`RandomHistory` draws neither matching command; `MatchingCommandScenarioTest` compares the engines on those.

## Replication slots

A model that wrote none of these changes read them. Its verdicts are model-labelled, and the repairs are its own.

| Change | Verdict |
| --- | --- |
| `ArchivePinModel`: a declaration gave up all entries at once, and could be lost | **Weaker**, and it hid a regression. Both earlier checks are back, and pass with the fix |
| `ArchivePinModel`: any archive that starts early enough counted | **Weaker**. It now counts only if what it lacks is given up or was stored before, or if each has a hole. Earlier, this same archive had to have stored it. That difference is the redesign's purpose and stays: an archive with an old hole cannot be told from one that got a hole on an empty mount point |
| `ArchiveCoverageTest`: the archive of release 4cf8e2c on a standby, and the late archive after that release | **Lost** while their code stayed. They are back in `EarlierReleaseArchiveTest` |
| `ArchivePinTest`: the new operator that waits for the complete archive, and `mayLackEntries` | **Lost**, and back. The second now asserts `isUnarchived`, which replaced that method |
| Both: the cases in which a more complete archive displaces another | Rightly inverted or removed: that comparison stopped orders. `ArchiveHoleTest` asserts the outcome, a whole history in each archive |
| `EntryMergerTest`: four scenarios moved to `LogCopierTest` | **Weaker** by their size. They have their 120 entries, owed positions and pruning steps of 1,000 again |
| `ArchiveHoleTest` | Stricter. Its assertions stay; the complete archive is stopped first so that the hole still arises |

## Steady time

A model that wrote none of these changes read them. Its verdicts are model-labelled, and the repairs are its own.

| Change | Verdict |
| --- | --- |
| `UnconfirmedStepScenarioTest` became `ClockStepScenarios` and two subclasses | As strict under rules version 4: every case and assertion stays. Version 5 lacked a login during a step and a disconnect from before one, which it now has |
| `ClockScenarioTest.suspensionMakesPricesStaleAndStartsOneGracePeriod` advanced steady time too | **Weaker**, and it hid a regression. The original case is back, and passes with the fix |
| `ClockScenarioTest`: the slewed log and the restart with earlier clocks supply steady time; the request lifetime is negative | As strict with `SteadyTimeTest`, since the operator now computes that time. A positive expiry still outlives an undone step, which is a documented limit |
| `LogClockTest`: a stepped peer always reports the true confirmed time | **Weaker**: no case had a wrong confirmed time any more. One was added, in which the leader's time replaces it |
| `LogClockTest`: the step of one second moves all clocks | Right, since the filter now runs on the median. A case for the own clock alone was added |
| `LogClockRestartTest`, `StepFilterTest` | As strict: an internal flag gave way to the exact time, and an expected failure now passes |
| `ClockJumpTest`, `ClockDifferentialTest`, the clock step of `CancelOnDisconnectTest` | Stricter: more rules versions, and an expected failure now passes |

## Stops, entry checks and retries under rules version 5

An independent model tester compared these tests with b9a7f895. The repairs are its own.

| Change | Verdict |
| --- | --- |
| `binance-scenarios.js`: a retry without a majority expected -1008 | **Weaker**, and restored to -1007 |
| `OrderPlacementsTest` was deleted | **Weaker**. `CallEffectTest` has its three cases under rules 3 to 5, with one kind of refused read instead of each |
| `CallEffectTest`: a second order with the id and terms of the first | It passed only because the scripted shard marked no retry. Its replacement requires `isRetry` and one placement |
| Six cases of `StopAfterOutageScenarioTest` ran only under rules 4 | **Weaker**, and each now runs under rules 5, where the remainder must also stay. A partial fill waits 0 s instead of 5 s without an outage. After one it waits exactly the grace period of 30 s, since no trigger may follow from mixed prices |
| `BoundaryTest`: a rejection instead of a cancel | As strict, at the same price |
| `BoundedWorkTest`: 21 stops in a slice instead of 31 | As strict: the budget is the same, and each stop now takes a step |
| `DifferentialTest` requires fewer reasons | As strict: `StopRemainderScenarioTest` has the two that are left out, and rules 5 do not emit `TRIGGER_REJECTED` |
| `DeferredTriggerDifferentialTest`, `WebApiTest`, `ExportCommandTest` | Stricter |

## Larger limits and idle accounts

A model that wrote none of these changes read them. Its verdicts are model-labelled.

| Change | Verdict |
| --- | --- |
| `createIdleAccounts` became `createScannedAccounts` in eight classes | As strict: the counts stay, and the accounts still lengthen each scan |
| `BoundedWorkTest` expects 238 routine batches in place of 40 | As exact, but it records a slower routine scan; see [the limits](engine-limits.md#the-scan). The urgent scan still takes 5 |
| `ExtremeValueFuzzTest` lists its markets in ascending order | As strict: version 5 rejects the other order, and the drawn values are the same |
| `RandomHistory` skips a return to earlier rules when ids are too large | Nearly as strict: `DifferentialTest` skipped 8 of 1,449 draws of an earlier version |
| `HighestIdTest`, `BoundaryTest`, `SparseIdMemoryTest`, `LedgerTest` | Stricter: the limits of both versions, tighter bounds, or a new case |
| `AdministrationTest` | As strict, at the new limit |
| `RegistryServerTest` registers 2^22 leaves, as before | **Weaker**: it had shown that every account with money can be paid. A new case of `LedgerTest` restores that |
| `StateMemoryTest` failed, since accounts became smaller | The reviewer's own repair spaces the ids, and keeps the counts and assertions |

## Outage prices and the insurance cap

A model that wrote none of these changes read them. Its verdicts are model-labelled, and the repairs are its own.

| Change | Verdict |
| --- | --- |
| `Collusion` accepted `NO_MARK_PRICE` for any withdrawal | **Weaker**, and repaired: only during a grace period with a frozen mark |
| `Collusion` waits out the grace period before it checks deficits | Right: only a frozen mark makes it wait, and the vault is still checked after every action |
| Two cases of `FundingLimitTest`, and `fundingRemainderGoesToTheInsuranceFund`, report a price after their step of time | As strict: the amounts are the same |
| `positionAtAStalePriceGetsNoLeverage` has no outage | As strict, with the cases after an outage in `OutagePriceScenarioTest` |
| `haircutIsProportionalToTheGains` doubles the fund; `fundThatExactlyCoversTheDeficitSparesTheCounterparty` removes the cap | As strict: the draw, the haircuts and the boundary are the same |
| `MigrationRunbookTest` settles both markets in one command | Stricter: a fall of 40% in place of 20%, and the counterparty's cash is checked |
| `RandomHistory` draws `SetInsuranceCap` | As strict: the outcomes reached are still checked |
| `DifferentialTest` started no history under rules version 4 once version 5 was current | **Weaker**, and repaired |

The tester changed one test itself: `medianOfOldAndNewReportsLiquidatesNobody` uses an index without a timeout, since no other keeps old reports now. Its assertions are the same.

## The release rule

A model that wrote none of these changes read them, and ran [mutants](release-rule.md#an-independent-test). Its verdicts are model-labelled, and the repairs are its own.

| Change | Verdict |
| --- | --- |
| `GatewayDiskTest` keeps its limit of 10 ms only with an operator down | **Weaker**, and repaired. No test had an operator that runs but does not sync. `UnsyncedReleaseTest` now requires 10 ms for results and events with each operator's disk stalled. With all disks working, 100 ms is the intended limit |
| `CatchUpTargetTest` reads its count 100 ms later | As strict. No client trades meanwhile, so only a replay reaches 3,000 requests |
| `LeadershipMonitor` waits a second timeout, so that `PartialFailureTest` passes | A fix of the product, and the test is unchanged. The wait applies only while the successor would lose. It had no test of its own; `ElectionTest` now fails without it |

## Gateway leases

An independent model tester read these changes. Its verdicts are model-labelled, and the repairs are its own.

| Change | Verdict |
| --- | --- |
| The expected failure `ordersAreCancelledAGracePeriodAfterTheGatewayLosesPower` became a bound of 5.86 s | **Weaker**, and restored beside that bound. It does not contradict `ordersStayWhileTheGatewayOnlyPauses`: the kernel of a paused process still acknowledges TCP segments. What no operator can tell from a power loss is a partition or a frozen machine |
| `ShardExitDetectorTest` became `ShardLeaseTest` | As strict: the same cases and values, and one more |
| `ShardLossTest` expects `TimedShardLostInput`, and requests the batches that it inspects | As strict about outages. **Weaker** for rules 3, since it no longer saw a `ShardLostInput`. `killedGatewayLosesItsSessionsUnderEarlierRules` now bounds the cancel from both sides |
| `GatewayOutageScenarioTest` supplies `OutageInput` under rules 5 | As strict with `OutageGraceTest`, except that the case in which another shard has sessions no longer ran under rules 4. It does again |
| `ClockDifferentialTest` dates disconnects in steady time | Right: that is the field's meaning under rules 5. Seeds and assertions are the same |
| `RandomHistory` draws `AbsenceInput` | As strict: it replaces a small share of the logins, and no check changed |

## Web clients and tools

A model that wrote none of these changes read them. Its verdicts are model-labelled.

| Change | Verdict |
| --- | --- |
| `OrderResultsTest`, `HttpPipelineTest`, `WebApiTest`, the audit's `is_unknown` | As strict: they accept the same outcomes, under their new statuses |
| `TickerTest` | Stricter: an expected failure passes, and the complete volume must follow |
| `SeparateHostsTest` allows a warning about huge pages | As strict: that warning is new |
| `StatementSecretBackupTest` lost its expected failure for an old backup | A wrong test, since that restore would contradict a checkpoint. `BackupRunbookTest` requires the refusal, and the restore with an archive. Its other cases follow a renamed heading and a renumbered block |
| The console's scenario repeats `upgrade retire`, after a new restart of both clusters | Weaker in itself, but `SeparateHostsTest` still requires the first attempt to succeed. The console's assertions are unchanged |
| Binance's SDK has its default retries, and still a timeout of 60 s | Stricter. With the default of 1 s it would be a timed test, so no test covers that timeout |

## The testers' own changes

Another model, which wrote none of them, read every test line that the commits from 78d155a9 to 3bea58e8 removed or changed. Its verdicts are
model-labelled. The repairs are its own, and nobody else has checked them.

| Change | Verdict |
| --- | --- |
| `reportsNoSuccessForASecondOrderWithTheIdAndTermsOfTheFirst` became `returnsTheOriginalAsARetryOnlyForEqualTerms` | Stricter than what b9a7f895 passed, but **a weaker requirement**. The old case was an expected failure, and its assertion would still fail: the second call has status 200 and places nothing. No exchange that answers retries can pass it, and P2 states that limit |
| `stopFillsInPartAtTheEndOfTheGracePeriod` became `partialFillWaitsOnlyForAGracePeriod` | Stricter than its predecessor: the boundary is exact to 1 ms, and the remainder must fill. **Looser than b9a7f895** after an outage, where the limit was 5 s and is 30 s. That is a change of the rules; the original case runs under rules 4 |
| The cases of a second gap and of a reopening under rules 5 | **Weaker**, and repaired. Their deadline no longer passed while the market was stale or halted. Two new cases cover that |
| `OrderPlacementsTest`'s cases moved to `CallEffectTest` | **Weaker**, and repaired. All nine kinds of `Refusal` are back, and the four of the wire also run through the server. The assertion that a late result answers a retry whose read is refused had no replacement, and is back. A mutant fails each |
| `ArchivePinModel` gives up only what is pruned in the mode `LOST` | Stricter about a declaration's extent. That mode exempted pruning even if nobody had declared it; the model now asserts that someone did |
| `UnsyncedReleaseTest` steps the gateways' clocks too, and fails their writes in place of stalling them | Stricter, except that a step of only the operators' clocks was **lost**. Both steps run now |
| `KnownOrderScenarioTest`: `isRetry` is null in place of `NO` after 10 minutes | As strict: an exact value for a changed rule, under which the web API compares the terms as b9a7f895 did |
| `StateMemoryTest` uses every ninth account id | As strict: 1,152 bytes for each account in place of 1,156, with the same counts and assertions |
| `LogCopierTest`, `ArchivePinTest`, `Collusion`, `DifferentialTest`, `OrderTargetTest`, `GatewayOutageScenarioTest`, `AdministratorCommandTest`, `binance-scenarios.js` | Stricter |
| `CancelOnDisconnectTest`, `GatewaySearchTest`, `RestoreTest`, and the fixtures | The same steps and assertions |

It also recorded the clients of 7bdb6b6f for 360 s of overlapping faults, with five operators. Of 100 kinds of check, one failed: five firings of a
dead-man switch of 2,000 ms came 1,999 ms of log time after its renewal. Timers now run on steady time, and separate rounding of the two clocks explains that
difference. The check was not changed.

## Registry reads and archive holes

A model reviewer found two changes weaker. Nobody but their author has checked the repairs.

| Change | Repair |
| --- | --- |
| `ReplicaCluster`'s client accepted unconfirmed reads | It reads by default again, while three simulated operators renew receipts over HTTP. A minority must refuse both kinds of read |
| `ArchiveHoleTest` removed an archive from the manifest to let the operators prune | It fills a log of 8 MiB until they prune |

## Changes after 9953d830

Models that wrote none of them read the changed tests of the first fixes. Their verdicts are model-labelled.

| Change | Verdict |
| --- | --- |
| `RelayTreeTest` permitted a gap | **Loosened**, and undone. [The system was fixed](bugs/r6-feed-01-fills-overwrite-account-events.md) |
| A script's final check started the archive first | **Weaker**, and repaired: trading must work before the archive returns. The final claims now need it, because only archived checkpoints are registered |
| `ArchiveOutageTest` waits for a signed checkpoint in place of a registered one, and one case expects its archive from the start | Weaker as read, and kept. The first follows the new rule. The second is set-up, since the scripts now start under rules version 5 |
| `ArchiveHoleTest` edited the manifest, and the registry's replica tests read unconfirmed | **Weaker**, and repaired |
| `OwnerScenarioTest.appliesPositionLimitsToTheOwner` closes with an IOC order | **Weaker**: it had guarded an exit that the new rule broke. That bug is fixed, and has its own test |
| Random histories created sub-accounts only under rules version 5; tests of sparse ids, first ids and signature shares | **Less coverage**, and repaired |
| `ReleaseWindowTest` and the earlier cases of `UnsyncedReleaseTest` turn the early release on | The same assertions, for the setting. The default has one new case |
| `LargeIdsTest` returns to rules version 4 by way of version 5 | As strict |

A further model read the repairs of the hole, replica and first-id tests, and found none weaker. Nobody has read the other repairs,
or the two exit codes in `FatalInputRunbookTest` that changed with the fix of `reject-input`.

## Distant sites, pages and full shards

A model tester read these changes. It found the second weaker, and two changes that the table had omitted.

| Change | Reason |
| --- | --- |
| The simulator's final check gives a feed 500 ms to reach a read's sequence number before it adds an event | It moved the end of a feed that was slower than a read. It still requires exactly that number |
| `upgradeCommitsBetweenDistantSites` waits after it separates the sites | The estimate of an open link's distance rises by 5 ms a second. **Loosened**, and undone: the original is back as an expected failure, and so is a limit of 1 s at 200 ms |
| Two tests of gaps in `FeedTest` remove the events from every operator, and `FeedContinuityTest` counts the subscriptions of all | A gateway now asks them all. One test waited 100 ms more for that, and now waits 6 ms more |
| `FullShardTest` expects `UNAVAILABLE` and no input for the largest owner's login | It had asserted the close that cancelled orders. Its other tests now log in with a key that the shard does not know |

## Stale marks under rules version 6

The first fix weakened tests, and a model that wrote none of them restored those as expected failures. Most of that fix [was then undone](outage-prices.md#rules-version-6). A model tester has read the changes below, except the last three rows.

| Test | Change |
| --- | --- |
| `Collusion.checkDeficits` in three searches, `GainHoldScenarioTest.fundKeepsTheCoverOfADeficitWhileItsMarketSettles`, `OutagePriceScenarioTest.marketWithoutAPriceProtectsOnlyUntilTheEndOfTheGracePeriod`, and `InsuranceCapScenarioTest`'s `deficitInAHaltedMarket…`, `gainThatWasSpentOnFees…` and `returnToRulesVersion4PaysAnOpenClaim` | The originals pass under version 6. Their weaker stand-ins and duplicates are removed |
| `InsuranceCapScenarioTest.depositOfTheDebtorReturnsTheDraw` | Under version 6 the haircut that the fund keeps lowers the draw too, so it expects 0 for 300. A smaller deposit was added, which leaves 300 |
| `ReportOrderPropertyTest` | The comparison of losses with empty books became one of every account, with books. **Still weaker than under version 5:** with stops it is one expected failure, in place of two |
| Seven tests of `StopAfterOutageScenarioTest` | They run under both versions, and under version 6 the stop must not wait |
| The bid that a stop may not take, in that class and `StopRemainderScenarioTest` | It is 97.4 for 97.9, and once 55.7 for 55.9, because a stop now crosses 0.5%. The assertions are the same, and a new test has the exact boundary |
| `StaleMarkScenarioTest`: `missingPriceOfAnotherMarketDelaysNoLiquidationOrHaircut`, `gainThatAStaleMarkOverstatesIsNotCut` | **Now expected failures**, the second only with a halt |
| That class: the hedged account's fall of 40%, the liquidation within the grace period, and the draw of a deficit that never existed | **Weaker**, since they asserted the undone rule. The hedge is kept to an exact boundary of 15% and keeps its equity beyond it; the liquidation follows the grace period; the fund's cash is checked, not its draw |
| That class: the failed hedge, the held gains, the winner's stale position, and the charge to the gap's market | They expect the haircut at once. The failed hedge needs a gap now, since small steps leave no deficit. In one case the fund keeps 120 that the reopening makes unnecessary |
| That class, after [the deferral of a hedge was removed](bugs/r6-money3-01-deferred-hedge-draws-fund-without-gap.md) | **Weaker.** `markFromBeforeAnOutageLiquidatesNoHedgedAccount` is an expected failure again, and a new test checks that account's equity. The boundary of `hedgedAccountKeepsItsEquityAndNoMoneyMoves` is 10% for 15%. The test of a stop that restored the deferral is removed |
| `GainHoldScenarioTest.accountUnderItsMarginKeepsTheEquityShareOfItsOtherPositions` | It also reports the second market after the outage, because a stale position now keeps its whole maintenance margin. The assertions are the same |
| Gaps in this table, which a model tester found | The dropped check of the draw had hidden [a bug](bugs/r6-money3-02-held-reserve-pays-beyond-cap.md), and is back. **Weaker:** the removed `marketWithoutAPriceProtectsUntilItsReport` had asserted that a hedge that holds is never bankrupt, and the overstated gain has no test for the three causes other than a halt |

## Clocks, silent gateways and the registry's journal

Model testers read these changes.

| Change | Verdict |
| --- | --- |
| `LogClockRestartTest` expects no offset where it expected that of a wrong clock | As strict |
| `CancelOnDisconnectTest.ordersStayWhileTheGatewayOnlyPauses` sends its taker after the pause | It had required a fill that a power loss must not give. **Weaker:** its wait hid [a bug](bugs/r6-rules2-05-resumed-gateway-counts-as-silent.md), which is fixed and has its own test |
| `JournalConfirmationTest` declares an operator lost instead of waiving its receipt; `BundleTest` checks the mirror's pin instead of its subject | Not materially weaker |
| Two tests of `OwnerWalletTest` hand the owners to the registry | They could not see [a stale source](bugs/r6-registry2-03-stale-state-orphans-owner.md), which now has its own test |

Nobody else has read the changes of `JournalGrowthTest` and `MarginWaiverSearchTest`, the wait for a flush in `StatementSecretBackupTest`, all of the helpers that moved out of `BalanceStoreTest`, or the field `isLeader` in the mock status of `LayoutCheckTest`.

## Consent for a return to earlier rules

| Change | Reason |
| --- | --- |
| `TransferOutcomeTest.anIdOutlastsAReturnToEarlierRules`, `InsuranceCapScenarioTest.drawsOfTheWindowOutlastTheEarliestPossibleReturn` and `ProvisionalDeficitScenarioTest.returnWithoutConsentKeepsTheCapForAnOpenClaim` make the return that a handoff without consent allows | They were expected failures that forced the return. Their checks of cash stay. They skip the reference engine's own run, and the last no longer asserts version 4 |
| `TransferReplayTest` expects -1007 for an owner's `clientTranId` under rules version 5 | It expected the transfer to execute without the id |

## The web API's cancel-all

A second model read these changes, and found `CallEffectTest` weaker under rules version 5 and the others as strict. `CancelAllTest` replaces `CallEffectTest.cancelsNothingForALateAttemptOfACancelAll`, its expected failure for another gateway, and the `allOpenOrders` case of `answersALateCancelOnlyFromItsEarlierAttempt`.
The first two required a success while an order stayed open, which [was a bug](bugs/r6-web2-01-resent-cancel-all-executes-twice.md); the new cases require -1021. They run under rules version 6, because earlier rules keep no call id and no longer have the gateway's partial protection.
`StatementSecretBackupTest` gets its gap by backdating the index's first time instead of removing it, because the archive [now restores it](bugs/r6-ledger-08-retention-makes-empty-lists-errors.md). Its assertions are the same.
`CallerTest.allKeysOfAnOwnerTakeAtMostHalfOfTheSignatureChecks` gives each key a session, because [the key's owner](bugs/r6-clients3-01-proxy-shares-signature-budget.md) now pays for a check.

## Fences, leases and leadership

A second model read these changes, and found them as strict, except for the input of `SteadyTimeTest`.

- `LeaderPlacementTest.handsOverAfterExpectedTime` expects shorter waits after missed gateways: 300, 100 and 900 ms instead of 350, 150 and 1,750 ms.
- `SteadyTimeTest`: two tests of the wait for a third clock give one gateway the wrong clock too, because two right gateways now end that wait. Their assertions are unchanged, and the first also runs its original input.
- `OpenClusterBugTest`'s test of the alarm about epoch 0 also requires the new text, and is renamed, because the epoch is still not kept.
- `AbandonedHistoryTest` replaces two tests of `RecoveryTest` that compared the terms of two histories. It checks the released entries after the return. `TestCluster` lets the leader of an abandoned term release nothing.

`ManifestTest.runningServerIgnoresAnEditedOlderForkedOrMissingFile` now also puts back the administrator's copy of the manifest, as a restored backup does. Without that, the next change no longer forks. Its assertions are the same.

The console's scenario "follows an upgrade" expects `UNREACHABLE` for a cluster that was never started. It expected `LOADING`, which was the bug r6-console-02.

## Restore

| Change | Reason |
| --- | --- |
| `RecordedRevocationTest` adds an earlier record and a revocation of an unknown key; `AdoptionRunbookTest` adds a backup, a restore and an empty trace | More cases, with the earlier assertions |
| `RestoreTest` computes key ranges with `KeyRanges`; `MarginWaiverSearchTest` uses the renamed limit | The assertions are the same |

`CollateralReleaseBudgetTest` expected the 4,097th account's order to rest. It now expects `LIMIT_EXCEEDED`, with the same gap and the same largest loss. Its two tests became one.

`ReturningPriceScenarioTest.stopThatIsPlacedBetweenTwoSpikesSeesTheSecond` now also runs with 64 and 96 earlier stops. `queuedPricesDoNotPreventAReturnToVersion5` also has a stop behind the queue. No assertion was removed.

`WatermarkSyncerTest.syncRevocationWithWriteFailure` first deletes `revoked-keys`, which a start now creates. The assertions are the same.

`FeedAgentTest.answersALongReplayOfAnAccountWithAGap` asserted the gap of [kb23](bugs/kb23-long-replay.md), the opposite of `replaysEveryHeldEventOfAnAccount`. It now asserts it for a request that is not a page. `SlowListenerTest.pausesTheFeedBeforeTheBacklogIsFullAndResumesAfterItsLastEvent` was to cover the delay that the gap prevented. That fix was [undone](bugs/r6-cluster4-01-account-replay-drops-gateway.md), and `FeedAgentTest` has its earlier assertions again.

## Removal of the fence

| Change | Reason |
| --- | --- |
| `AbandonedHistoryTest.declaredNodeErasesNoLaterEntry` has right clocks | **Weaker**: r6-cluster2-02 is open again. With clocks a day behind, one kind of return is an expected failure, and all six pass without earlier declarations |
| Its case `BESIDE_AN_EMPTY_DISK` no longer expects a cluster without a leader | That wait was a cost of the fence. The case now requires progress without a repaired disk, and still checks every released entry |
| The two tests of `RecoveryTest` that compare terms are back | Unchanged, one as an expected failure |
| `TestCluster` can roll back its witness alone; `RandomizedDeclarationTest` | Additive |

`PipelinedTargetTest.refusesNoCallAfterPipelinedAmendsUnderRulesVersion3` is no longer an expected failure. `ScriptedOrders` keeps the last order id with each call id, as the engine does. No assertion changed.

`LayoutCheckTest.archiveRemovalNeedsAnAuthenticatedReport` now has an operator and a current archive, so that only the missing certificate causes the refusal. `LocalClusterTest.laterCommandStartsAnOperatorFromTheReleaseThatItWentBackTo` has a further assertion, about a restore.

The console's scenario "shows only the new exchange" now waits for the page's reload. It failed one full run on a busy machine, because it read the page during that reload. Its assertions are the same. Nobody else has read this change.

`OwnerMessagesTest` required a key whose revocation a restore had lost to be absent from the list, which [was a bug](bugs/r6-restore-08-revoked-key-is-listed.md). It now requires that key without scopes. A second model found it as strict.

`SecondArchiveTest.missingArchiveStopsNoOrder` expects the reworded alarm. `HoleFillingTest` and `HistoryIndexTest` are back at their state before the undone second index. Nobody else has read these changes.

A model tester has since read those three changes. It found the console's scenario and `SecondArchiveTest` as strict as before. The undo had also deleted `HoleFillingTest.completeIndexIsCurrentAfterARestart`, which is back.
On its advice, `FreePortsTest` compares all 16 reservations, and `BalanceMemoryTest` allows three quarters of the heap.

`ProvisionalDeficitScenarioTest.returnWithoutConsentKeepsTheCapForAnOpenClaim` first sets rules version 5, because that step now needs consent. A second model found it as strict. No test now attempts the return from version 6 to 4 with an open claim.
236e20ef removed a case of `OutagePriceScenarioTest`, which [hid a regression](bugs/r6-engine5-02-refrozen-market-ends-scan-pause.md). The case is back.

[Upgrades in two steps](upgrade-in-two-steps.md) changed these tests. Nobody else has read the changes.

| Test | Change |
| --- | --- |
| `ReleaseUpgradeTest` | `LiveUpgradeTest` replaces it for 2dc7f208, with three handoffs and a raise under the same limit of 1 s. `ColdStartTest` replaces it for all five releases. The import of the fills that gateways of 0.1.0 saved now has only `GatewayFillImportTest` |
| `KeyCustodyUpgradeTest` | Its servers start cold on this build, and it ends with a raise |
| `SteadyTimeTest.timerKeepsItsRemainingTimeThroughAHandoff` | It raises the rules before the handoff. With the raise after it, its three cases with rules 2 to 4 and clocks 800 ms ahead fail, because those rules run timers on the wall clocks |
| The simulator's upgrade scenarios, `ClockJumpTest`, `WitnessSetTest`, `FeatureFaultTest`, `UpgradeTest` | They raise the rules after the handoff |
| The tests of returns with and without consent | Deleted with the feature |

[Branch ids](branch-ids.md) changed these tests. Nobody else has read the changes.

| Test | Change |
| --- | --- |
| `AbandonedHistoryTest`, `RandomizedDeclarationTest` | Raft has no wall clock, so the variants with right and wrong clocks are one, and the three expected failures pass. **Weaker in availability:** an abandoned side that had a recovery of its own must keep its log and report the fork, and the test then empties it. Beside an empty disk no leader is expected. Without such a recovery, all six kinds of return still need no repair |
| The two tests of `RecoveryTest` that compare the terms of two histories, one an expected failure | Deleted, because terms no longer order them. `AbandonedHistoryTest` checks the entries in the same cases |
| `TestCluster.recoverWithDeclaration` | The witness returns after the election, and no longer after the first releases, which it could not have made while it was unreachable |
| `SlowSnapshotDiskTest.noOperatorAcceptsADifferentReplayAfterAPowerLossDuringAnElection` | Stricter: it tries eight timings. One showed the open bug in 18 of 30 seeds of 2dc7f208, and in 20 of 30 with branches, so unrelated changes made it pass |
| `UnsyncedReleaseTest`, now `WatermarkRollbackTest` | The cases of the deleted early release are gone. The leader loses power 5 ms after the gateways, because the followers alone can commit an entry, and one case then rolled back its only copies |
