# After a restore, owner keys can create no key or sub-account

State: fixed.

A model tester showed it on real processes. Under rules version 5 the administrator had created account 21,000,000. After a restore under version 6, owner keys got `LIMIT_EXCEEDED` for good.

**Cause.** The gateways passed an id above that one as `minId`, and owner keys get none above 20,000,000. The `history.toml` of an earlier release's restore had the same effect.

**Fix.** In place of a `minId` from 18,000,000 on, they pass one above the engine's range. Version 5 still skips the lost ids, and version 6 takes the lowest unused one, whose [secret is new](r6-record3-04-restore-across-upgrade-reissues-secret.md).

**Cost.** Version 6 can then assign the id of a lost, revoked key, which gateways refuse; the owner creates another. Under version 5, owner keys lose the ids from 18,000,000 to 20,000,000 until the upgrade.

**Test.** `OwnerMessagesTest.minIdAfterARestoreLeavesOwnerKeysTheirIds`.
