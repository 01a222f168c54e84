# kb20: An exception in the engine stops every operator at every restart

State: open.

It follows from the design, and has a runbook. No input that causes it is known.

**Symptom.** Each operator would exit at the same position until a corrected build is installed. No client would have a result of that entry.

**Cause.** All operators execute the same committed entry, and a partly executed batch cannot be undone. They have no way to agree on skipping it.

No fix has been tried yet.

**Test.** `FatalInputTest.tradingResumesAfterAnExceptionInTheEngine`, an expected failure. It injects the exception.
