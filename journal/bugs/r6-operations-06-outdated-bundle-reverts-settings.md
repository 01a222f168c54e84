# `host install` accepts an outdated bundle, and reverts `settings.toml`

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A host installed an earlier bundle without a message, and had the earlier `max_bytes` again.

**Cause.** `settings.toml` has no version that `RollbackCheck` could compare.

**Fix.** When `settings.toml`, `faucet` or `epoch_length_ms` differs from the last bundles, the manifest gets a new version, so the existing check refuses earlier bundles. A deleted `settings.toml` now reaches the hosts as an empty one.

**Cost.** One more version of the manifest for each such change.

**Tests.** `BundleTest.outdatedBundleUndoesNoChangeOfTheSettings` and `deletionOfTheSettingsReachesTheHosts`.

**Rejected.** A digest in the manifest, because released servers refuse an unknown key.
