# engine-01: After a brief clock step, a restart changes acknowledged results

State: fixed.

An independent model tester found it. The operators' clocks were 120 s ahead for 2 s, and later all operators restarted. A
rejected FOK order then had executed, an acknowledged bid was gone and a cancel was undone, with no alarm.

## Cause

`LiveOrderIndex` skipped an order that was expired by the `latest` time, and never read it again. `latest` goes back when a step is
undone. The index is not in the snapshot, so a restored engine found the order and a running one did not. Nothing compared a
replay with the outputs that had been released: the restarted operators agreed with each other.

## Fix

The index is discarded when the time of a search goes back. This applies under rules version 3 too, because that version's
specification, its reference engine and any restored engine already give this result. A log in which a running engine of
4cf8e2c used the stale index cannot be reproduced from a snapshot by any build.

The other derived structures were read for the same assumption:

| Structure | Why it cannot decide a result |
| --- | --- |
| The indexes of expiries, timers, triggers, voided sides and price levels; the deleveraging queues | They hold exactly the stored records, under unique keys, and the caller supplies the time |
| `Markets.allLiveUntilMs`, the next funding time | They are functions of stored fields alone, and are compared with the time at each use |
| The bounds of equity and margin, the settled funding version | They depend on no time, and a check that fails on a bound is repeated exactly |
| The lists of reduce-only orders | A restore changes their order, but the trim selects by book order |
| The queues of closed orders | Service time never goes back |

Each operator also saves the output hash of its verified entry in the file `released-outputs`, at most every 20 ms. A replay that
reaches that entry with another hash is a divergence, so the operator serves nothing and raises the alarm.

| Option for the record | Result |
| --- | --- |
| The leader logs the verified hash in a later entry | Covers nothing until that entry, up to 500 ms later, and a log that no build reproduces could never be opened again |
| The consensus thread writes it before each release | Exact, but a stalled disk would then block heartbeats |
| The snapshot agent writes it | Chosen |

## Cost

Up to 50 unsynced writes of 4 KiB a second on each snapshot volume. If every replay differs, the exchange stays down until the
administrator acts (runbook "Digest split"). A difference that first shows in the last 20 ms before all operators crash is not
detected. That interval is longer while the snapshot disk is slow, and after a power loss.

## Tests

`ClockScenarioTest.orderThatASearchPassedDuringAClockStepIsFoundAfterIt`, `ClockDifferentialTest` and `ReplayMismatchTest`.
`DifferentialTest` already had clock steps and a restored twin, but too few FOK orders met a step. `ClockDifferentialTest` steps
every few batches in one small book, and one of its eight seeds failed without the fix.
