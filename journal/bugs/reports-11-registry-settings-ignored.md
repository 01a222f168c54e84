# reports-11: `settings.toml` accepts a `[registry]` table that nothing reads

State: fixed.

**Found by** a user.

**Symptom.** Every server starts with any key in that table. `faucet = false` there leaves the faucet on: the effective key is in
the `[registry]` table of `lucerna.toml`.

**Cause.** `Deployment.SETTINGS_TABLES` lists `registry`, but no caller of `loadSettings` asks for it.

**Fix.** The table is refused, by the registry too, and the error names `lucerna.toml`. `init`, `bundle` and `doctor` now read every table as its server does;
`doctor` used to pass a wrong key in `[web]`, `[gateway]` or `[archive]`.

**Cost.** A deployment with that table must remove it before it upgrades.

**Tests.** `DeploymentBuilderTest.refusesASettingsTableThatNoServerReads`, `DoctorTest.refusesAnUnknownKeyInEveryTable`.
