# The repetition of an interrupted `init` deletes keys that it did not generate

State: fixed.

**Found by** a model tester, by reading.

**How it showed.** A key that `host keygen` wrote to the directory after the interruption is gone after the repetition.

**Cause.** `StagedDeployment.deleteAttempt` deletes all of `keys/`.

**Fix.** The repetition refuses a directory with a pending TLS key, which only `host keygen` writes. A first `init` already refuses any `keys/`.

**Cost.** That `init` needs another `--dir`.

**Test.** `InterruptedChangeTest.repetitionOfInitKeepsKeysThatItDidNotGenerate`.
