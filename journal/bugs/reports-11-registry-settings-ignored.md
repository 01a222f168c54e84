# reports-11: `settings.toml` accepts a `[registry]` table that nothing reads

State: open.

**Found by** a user.

**Symptom.** Every server starts with any key in that table. `faucet = false` there leaves the faucet on: the effective key is in
the `[registry]` table of `lucerna.toml`.

**Cause.** `Deployment.SETTINGS_TABLES` lists `registry`, but no caller of `loadSettings` asks for it.

No fix has been tried yet.

**Test.** `DeploymentBuilderTest.refusesASettingsTableThatNoServerReads` is an expected failure.
