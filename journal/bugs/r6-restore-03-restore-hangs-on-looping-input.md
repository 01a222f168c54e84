# `restore` hangs on another log that ends with a looping input

State: fixed.

A model tester read it from the code. The search for revoked keys executes the later entries of every log on the host, without a time limit.

**Fix.** It shares the watchdog of `reject-input`. After 5 s in one entry it warns, and goes on with the next log.

**Cost.** Each such log keeps one thread busy until the command ends. A source that itself ends with that input still cannot be restored: use `reject-input` or an archive.

**Test.** `LostKeyChangesTest.reportsAnEntryOnWhichTheEngineLoopsAndContinuesAfterIt`.
