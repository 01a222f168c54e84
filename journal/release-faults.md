# The release's faults, and the tests that hold them

Most tests for the wrong results of 864b79d were written together with their fixes, and had never run against that commit. A
model that wrote none of them did so. Its verdicts are model-labelled.

## Method

Running main's tests with rules version 2 would have been cheapest, but tests main's engine. Instead:

- **Port.** The test was copied into a checkout of 864b79d, without the methods that need a new API. Only its package and imports
  changed. `DiskFaultTest` opened the release's single database. The engine scenarios ran on the production and the reference
  engine, with equal results.
- **Servers.** The acceptance test's assertion ran alone against the released jar's servers, and then against main's. The whole
  scenarios cannot run there, because they first use calls that the release lacks.

## Cases

| Case | Test | Method | On 864b79d |
| --- | --- | --- | --- |
| One lot in a stale, halted or cancel-only market prevents liquidation | `SolvencyScenarioTest.oneLotInAMarket…` | Port | 1,000 lots stay open at 70, in all four modes |
| Colluders drain the fund at 50x, and at 25x (new) | `….liquidationIntoAColludersBid…` | Port | 42,000 become 72,001 and 47,002 |
| Deleveraging charges a market that never moved | `….deficitFallsOnTheWinners…` | Port | C has -9,840 in place of 10,100 |
| A withdrawal at a stale mark | `….positionAtAStalePriceGetsNoLeverage` | Port | `OK` in place of `INSUFFICIENT_FUNDS` |
| Sixteen one-lot bids cut the funding | `….oneLotBids…` | Port | 12,500 ppb in place of 1,187,500; it passes without the bids |
| A market can be settled and delisted | `….settlementClosesEveryPosition…` | Not run | The command does not exist |
| No profit at a constant index | `CollusionTest.colludersGainNothing…` | Port | A profit in 28 of 200 seeds |
| The vault covers every claim | `CollusionTest.vaultCovers…` | Port | Claims of 21,259 on a vault of 6,072 (seed 122) |
| A retry after 12 s without a majority | `binance-scenarios.js`, "executes an order once…" | Servers | The position grows by 2 |
| | `KnownOrderScenarioTest.gapInTheLog…` | Port | `OK` in place of `DUPLICATE_CLIENT_ORDER_ID` |
| Another account's mass cancel ends the retention | `ClosedOrderLimitTest.massCancelOfAnotherAccount…` (new) | Port | The same |
| Ten equal WebSocket orders | "opens one order for each success…" | Servers | Ten `NEW` replies, four orders |
| Reduce-only sells of 0.1 and 0.4 under one id | "tells a retry from another order…" | Servers | The second answers `FILLED`, 0.100 |
| A GTC after an IOC under one id | The same | Servers | `EXPIRED` |
| `avgPrice` and `cumQuote` of fills before the gateway's session | "describes an order whose fills began…" (new) | Servers | 0 and 0 in place of 100 and 200 |
| `time`; `updateTime` | "keeps the book and every order's state…" | Servers | 0; the time of the read |
| An amend below the filled size | The same | Servers | 102 and 0.1 in place of 100.7 and 2 |
| A filled order at another gateway | "describes an order whose fills began…" (new), `ArchiveTest` | Servers | -2013 after 11 s |
| Brackets omit `cum` | `MarginBracketsTest`, a new class; the field was read over REST | Servers | Absent |
| A newer log of another exchange | `OperatorStartTest.newerLogOfAnotherExchange…` (new), `ForeignDiskTest` | Port | The account with 50 orders is gone: `UNKNOWN_KEY` |
| Keys are checked at start | The end of that test, `ForeignDiskTest` | Port, alone | The operator runs with another's signing key |
| A damaged snapshot is repaired silently | `OperatorStartTest.damagedSnapshot…` (new) | Port | The operator recovers, with no alarm |
| Configuration is written in place | `DurableFilesTest.openFileKeepsItsContent…` (new) | Port | A reader's open file changes |
| The registry starts on an older database | `DiskFaultTest.catchesUpAnOld…` | Port | It starts, without the checkpoint of a paid claim |
| A plain copy of `registry.db` | `….refusesTwoEmptyCopies…` | Port | The same |
| A stale write-ahead log | `….ignoresTheWriteAheadLog…` | Port | The log is applied, and the table of totals is empty |
| A client outlives `restore --accept-loss` | `ReplacedHistoryTest` | Port | No failure callback in 90 s |
| 24 concurrent listings | `AdministrationTest.concurrentListings…` | Servers | 23 succeed and leave 8 markets |
| A mistyped symbol | `….mistypedOrEmptySymbol…` | Port | `TEST-UDS` is listed |
| `set-limits` creates an account, which breaks `create-account` | `….limitsOfAnUnknownAccount…`, `….createsAccountsAfter…` | Port | Exit code 0; `INVALID_PARAMETER` |
| A command from a clock a day ahead | `….commandFromAClockADayAhead…` | Port | `revoke-key` gets `STALE_ADMIN_SEQUENCE` |
| Two seconds of wrong clocks | `ClockJumpTest.logTimeIgnores…`, `LogClockTest.returnsToTheTrueTime…` | Port | No alarm; log time is a day ahead |
| Timers then run slowly | `LogClockTest.losesOnePercent…` | Port | 2 s advance the log by 1 s |
| Liquidations precede the "Majority lost" runbook | `AdministrationScenarioTest.outageGives…` | Port | The solvent account has 0 lots in place of 100 |
| That runbook reopens a closed market | `OutageRunbookTest.tradingReopens…` | Port | `OK` in place of `MARKET_MODE` |
| `cluster down --dir COPY` | `AdministrationTest.copyOfTheDirectory…` | Port | The original's servers have exited |

## What the check found

- **One reply was still incomplete on main.** The gateway that had seen an order close answered from that event, which has no
  creation time, while every other gateway read the archive and had `time`. The archive now comes first, and the event stands in
  only if that read fails.
- **`DurableFilesTest` passed on the release,** in both of two runs: its reader missed the moment in which the file was empty.
  The new case does not depend on a race. No test cuts the power, so durability rests on reading the code.
- **No test started an operator on a wrong disk or key, or read the alarm for a damaged snapshot.** The checks had tests, but their
  calls could have been removed unnoticed.
- The retention was tested only against the account's own orders, and the drain of the fund only at 50x.
- Two ports first failed for other reasons, which would have counted as proof if only the verdict had been read. The test of the
  copied directory stopped the cluster that its class shares. And the release gives concurrent commands in one JVM the same session,
  so the listings had to run as processes.

## The loosened fault tests

These are properties of the tests, so they were read and not ported. `TestExchange` uses the SDK's and the election's default
timeouts, and no test under `testing/` enables resubmission. `ClusterFaultTest` and `GatewayLifecycleTest` allow no refusal and no
unknown outcome in a rolling restart. The audit has one rate and one list of scenarios on any machine, and takes its JVM options from
the systemd units unless CI overrides them. The CCXT scenario kills a leader and upgrades with the production options in CI.
