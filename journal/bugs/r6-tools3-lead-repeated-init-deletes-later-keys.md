# The repetition of an interrupted `init` deletes keys that it did not generate

State: open.

**Found by** a model tester, by reading.

**How it showed.** A key that `host keygen` wrote to the directory after the interruption is gone after the repetition.

**Cause.** `StagedDeployment.deleteAttempt` deletes all of `keys/`.

**Possible fix, not tried.** Refuse a directory with a pending TLS key.

**Test.** `InterruptedChangeTest.repetitionOfInitKeepsKeysThatItDidNotGenerate`, expected to fail.
