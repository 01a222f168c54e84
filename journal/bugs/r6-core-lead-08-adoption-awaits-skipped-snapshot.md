# An adoption waits 120 s for a snapshot that blue has skipped

State: fixed.

**Found by** a model tester, by reading. The simulator confirmed it.

**Cause.** An operator skips an epoch's snapshot while it still saves the previous one. After `SEAL`, trading then paused until the adoption's timeout.

**Fix.** Blue aborts as soon as so many operators have skipped that snapshot that it cannot be certified. The administrator announces again.

**Test.** `AdoptionTest.blueAbortsAtOnceIfItCannotSaveTheLastSnapshot`.
