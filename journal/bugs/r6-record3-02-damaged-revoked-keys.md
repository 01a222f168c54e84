# Damage to a gateway's `revoked-keys` revokes valid keys at a restore

State: fixed.

A model tester showed it on real processes. After one sector of one gateway's file was overwritten, `restore` listed the oracle's and the traders' keys in `revoked_key_ids`.

**Cause.** The file was a bit set without a checksum.

**Fix.** Each sector has a checksum. A damaged one counts as empty, and keeps a flag when the gateway writes it again. `restore` warns with its range of ids, and goes on after an unreadable file too.

**Cost.** A damaged sector loses this copy of up to 4,056 ids' revocations, and one that is all zeros does so without a warning. No release has written the earlier format.

**Test.** `GatewayRevocationsTest` and `LostKeyChangesTest.reportsAnUnreadableFileOfAGatewayAndContinues`.
