# An upgrade from b9a7f895 could stop settlement on a shared registry host

State: fixed.

**Found by** an earlier model review.

**How it showed.** If the registry's host installs a bundle with the new replicas while b9a7f895 runs there, that registry rejects its mirror. Deposits, claims and the upgrade wait. The changelog's order of steps avoided it.

**Cause.** The mirror and `registry-1` both have the subject `registry-0-1`. The bundle replaced the file that pins that subject's key, which the earlier registry reads at each handshake.

**Fix.** On a host with `registry-mirror.toml`, the replica's pin goes to `pinned-keys/registry-0-1.replica`, which this release prefers. The mirror's pin stays for the earlier registry.
Other subjects for the replicas were rejected, because servers of 9953d830 accept only the present ones.

**Cost.** One more file on such a host.

**Test.** `BundleTest.bundleWithReplicasKeepsThePinOfTheEarlierMirror`. It replaces the expected failure, which required another subject. A run on real processes upgraded b9a7f895 with the registry and a gateway on one host, which got the replicas before the handoff. The earlier registry accepted its restarted mirror, a withdrawal was paid at each of three stages, and none of 587 orders was missing. So the changelog no longer has a special order. CI does not repeat that run.
