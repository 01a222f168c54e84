# The repetition that `wallet --fund --export-key` asked for was refused

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After an unknown outcome, the same command with its request id exited with 1, because the key file existed.

**Cause.** The command wrote the file before the funding, and refused any existing file.

**Fix.** It accepts a file that holds the same key.

**Cost.** None.

**Test.** `ExitCodeTest.fundingWithAnUnknownOutcomeCanBeRepeatedWithItsExportedKey`.
