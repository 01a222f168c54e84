# An adoption without a current archive stopped trading for 120 s

State: fixed.

**Found by** a model tester, on real processes. The rule that [a checkpoint needs an archive](r6-k10-no-source-restores.md) caused it.

**How it showed.** With every archive down, blue logged `SEAL`, answered nothing for 120 s, and then blamed green.

**Cause.** Green adopts only a registered checkpoint, and blue did not check that it could be registered.

**Fix.** Blue aborts a pending adoption once no archive has been current for 15 s, and names that reason.

**Cost.** An archive that stops within 15 s of `SEAL` still pauses trading for up to that long.

**Test.** `AdoptionTest.blueAbortsWhileNoArchiveIsCurrent`.
