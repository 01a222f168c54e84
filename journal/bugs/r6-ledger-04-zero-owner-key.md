# An owner key of small order needed no private key

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The key of 64 zeros got an account. A signature of zeros then deposited, logged in and withdrew after a few attempts.

**Cause.** The Ed25519 provider accepts public keys of small order.

**Fix.** `VerifyingKey` accepts no signature for such a key, so the registry, the gateways and the web API refuse it, also for an existing key. The registry refuses to fund one. The engine's check is unchanged, because it must replay earlier logs.

**Cost.** An existing account of such a key can no longer log in. A trading key of small order can still be created, and never logs in.

**Test.** `SmallOrderKeyTest`, and `OwnerWalletTest.refusesAnOwnerKeyForWhichAnyoneCanSign`.
