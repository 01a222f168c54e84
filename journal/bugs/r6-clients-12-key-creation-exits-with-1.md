# `lucerna api-key create` exits with 1 after it has created a key

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A key with `manage` but without `read` created a key and got exit code 1, which means that nothing was sent.

**Cause.** The failed read of the secret was reported as an input error.

**Fix.** The exit code is 7. Reading the secret still needs the `read` scope.

**Cost.** None.

**Test.** `StatementSecretBackupTest.keyCreationExitsWith7IfItCannotReadTheSecret`. It was written after the fix.
