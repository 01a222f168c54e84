# Owners can use up the key ids

State: open.

A model found it by calculation. Owner keys share 4 million key ids. 100,000 owners that create keys as fast as [their quota](r6-sessions-revoked-keys-use-up-the-quota.md) allows use them up in 11 days, and 10,000 in 16 months.
After that no owner key can create a key, even if all those keys are revoked. It was not run on real processes.

**Cause.** A key's secret derives from its id, so a reused id would revive a revoked secret.

**What a fix needs.** No fix was built. Reuse needs a generation for each id in the derivation of secrets, in logins and in every list of revoked keys, which changes the protocol.
A larger range or a slower quota only changes the time.

**Test.** `KeyRotationTest.revokedKeysOfOtherOwnersRefuseNoKey`, an expected failure. It uses `minId` to leave two owners only the last 16 ids.
