# kb20: An exception in the engine stops every operator at every restart

State: fixed for a fault in a request, by [`reject-input`](../fatal-inputs.md). The rest of this file is from before that.

It follows from the design, and has a runbook. No input that causes it is known.

**Symptom.** Each operator would exit at the same position until a corrected build is installed. No client would have a result of that entry.

**Cause.** All operators execute the same committed entry, and a partly executed batch cannot be undone. They have no way to agree on skipping it.

**Search.** `ExtremeValueFuzzTest` runs valid inputs that are at the limits together: units up to 2^53, prices that jump between 1 and the highest,
deposits up to the balance limit, margins of 0.1% and 100%, the largest fees, funding and clock offsets, settlements and relistings. The reference engine throws
on any overflow, and every restore audits the state. 3,000 seeds of 400 moves found no exception, no failed audit and no difference. `EngineFuzzTest` and
`DifferentialTest` cover malformed inputs. Running out of memory was the one known way, and [kb21](kb21-state-exceeds-memory.md) now refuses that growth.

**Failed attempt.** The operator caught the exception, dropped the batch's outputs and went on. The expected failure then passed. But in the engine alone, an exception
injected between a trade's two fills left a short of 7 lots without a long, and the audit found that money was not conserved. All operators would agree on that state. The change was undone.

**Why the entry is not skipped.** An operator could restore its snapshot and replay without the entry. But it cannot know that the exception is the same on
the others: an `OutOfMemoryError` or a fault of its own machine is not. If a majority has executed the entry and released its results, skipping it loses
acknowledged orders. Skipping is safe only after a majority has committed that none released it, which is a new consensus step on operators that have no
usable state. It was not built for a failure with no known trigger. A stop loses nothing, so the operators stop.

**Test.** `FatalInputTest.tradingResumesAfterAnExceptionInTheEngine` injects the exception, and `FatalInputRunbookTest` follows the runbook.
