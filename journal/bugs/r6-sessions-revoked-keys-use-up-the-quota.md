# An owner key can create only 256 keys in its lifetime

State: open.

**Found by** a model, by reading.

**How it shows.** After 256 created keys, each further creation gets `LIMIT_EXCEEDED`, although all are revoked. The owner key itself still trades and withdraws.
An owner with an administrator-issued key meets the same at 4,096.

**Cause.** The quota counts creations. A key's secret derives from its id, so an id is never reused and its record is never freed.

**Design considered, and not built.** Counting only unrevoked keys lets one owner use up the 4 million key ids that all such owners share. A fix needs a quota that refills with time, or reusable ids.

**Test.** `OwnerKeyScenarioTest.anOwnerCanKeepReplacingItsOnlyKey`, an expected failure.
