# An owner key can create only 256 keys in its lifetime

State: fixed.

**Found by** a model, by reading.

**How it showed.** After 256 created keys, each further creation got `LIMIT_EXCEEDED`, although all were revoked. An owner with an administrator-issued key met the same at 4,096.

**Cause.** The quota counted creations. A key's secret derives from its id, so an id is never reused and its record is never freed.

**Fix.** Under rules version 6 the quota is a token bucket: 1,024 for an owner key, 4,096 for another owner, and one more each hour. Every owner starts that version with a full one.
The second half of the 4 million ids that owner keys share costs 64 tokens an id. So the faucet's 100,000 owners cannot take all at once; 16,000 owners could before.

**Rejected.** Counting only unrevoked keys lets one owner use up all shared ids. Reusable ids need another derivation of secrets in every server, and other lists of revoked keys.

**Cost.** One field for each owner. A revoked key stays in the state, with its sessions until the session table is full.

**What is left.** [The ids are finite](r6-keys-owners-use-up-key-ids.md).

**Tests.** `OwnerKeyScenarioTest.anOwnerCanKeepReplacingItsOnlyKey` failed before the fix. `KeyRotationTest` has the rates, the upgrade, and a year of logins, deposits and rotations.
