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
