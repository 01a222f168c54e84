# `host install` accepts an outdated bundle, and reverts `settings.toml`

State: open.

**Found by** a model tester, on real processes.

**How it showed.** A host installed an earlier bundle without a message, and had the earlier `max_bytes` again.

**Cause.** `settings.toml` has no version that `RollbackCheck` could compare.

**Possible fix.** Put its digest into the manifest, whose format released servers read. There was no time to attempt it.

**Test.** `BundleTest.outdatedBundleUndoesNoChangeOfTheSettings`, an expected failure.
