# kb15: Handoffs abort or pause for too long on a busy machine

State: open.

The handoff matrix found it; see the [record](../handoff.md).

**Symptom.** `bin/audit --handoff-matrix --clusters 8 --timing` failed in 6 of 16 groups, mostly because blue aborted while green lagged. The process
`UpgradeTest` has failed now and then on two cores. One gap of 1,181 ms followed a kill of blue's leader at green's report. These runs were not
repeated for this record.

**Run on 8c57887c.** The same command **failed** again on an otherwise idle machine, in 6 of its first 8 groups, and was stopped after 4 minutes. In four, blue aborted because green lagged. In one, the
divergent build reported no divergence in time. In one, a kill of blue's leader caused a gap of 1,323 ms. The checks that had run by then reported no loss.

**Run on 8a8604aa.** With `--clusters 4` and `TMPDIR=/dev/shm` it passed at the first attempt: 63 handoffs in 532 s, and 604 ms as the longest of the gaps that have a bound.

**Run of `bin/test` on 8a8604aa, on two cores** of a machine whose other cores were busy. It took 65 minutes, and three tests **failed**: `KeyRunbookTest.leakedKeysAreReplacedAfterAnAbortedUpgrade` and
`UpgradeTest.upgradesToFiveOperatorsAndBackAndTheOldClusterStaysRetired` because blue aborted, and `nextReleaseChangesTheFeeAndTheStateFormatAtTheHandoff`, which then stayed at `AWAITING_DIGEST` for a cause that was not traced.

**Cause.** The eight exchanges need more than the 32 cores. The load average was 290 with 0.4% idle time, one running operator took 37% of a core, and a new one took
a minute to start. The followers had raised their election timeout to 800 ms, and waited that long before the gap's election, as in [kb16](kb16-failover-with-raised-timeout.md).

**No fix was tried.** Blue is right to abort while green lags. Passing needs servers that use less CPU time.

**Test.** None that is deterministic. It depends on compilation and scheduling in real JVMs, which the simulator does not model.

**Later runs on two cores,** beside a load average of 65 to 400, which makes a core 1.5 to 2 times slower. On cf74ca9e `bin/test` passed its first 34 modules, with 4,171 tests, and 26 classes of the system tests, and was stopped after 81 minutes.
Separate runs of the other classes and of the upgrades **failed** four tests: `FeatureFaultTest` (which passed in the first run), one of `UpgradeCommandTest` and two of `UpgradeTest`. Three ended after three aborts for green's lag, and one stayed at `LOADING`.

- Both cores were full. The limit of 250 ms stays, because the pause is a multiple of the lag.
- `upgrade run` now announces again until its timeout after an abort for lag, which pauses nothing. All four tests then passed once, so every class has passed on two cores. But the load average had fallen to about 70, and no upgrade needed a fourth announcement, so that run does not show the gain.
- `UpgradeTest`'s methods share an exchange that gains up to 2,000 resting orders a second and is hashed every 2 s, so a slow machine gets a larger state. The tests run on C1, which has no SHA-256 intrinsic, and hashing was a third of an operator's samples. That is the likely cause of the stay at `LOADING`.
- C2 for SHA-256 alone, through compiler directives, made the starts slower, and `FeatureFaultTest` failed again. It was not kept.
