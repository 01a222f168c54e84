# Rebuilding the administrator's directory undoes the end of a move

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After the procedure "Replacing a host", the manifest suspended the moved server again, and its host refused the next bundle.

**Cause.** Only the moved host gets the last manifest of a move, and the procedure copies the manifest from a gateway.

**Fix.** The administrator keeps a copy of the last signed manifest in `keys/administrator/`, and continues from it if `manifest.toml` is an earlier version of it.
For a backup from before the move, the procedure takes the manifest from the moved server. A move now also asks for the last bundles on every host, and a suspension that remains blocks other changes.

**Cost.** One more file write for each version.

**Test.** `BundleTest.rebuiltAdministratorDirectoryKeepsTheEndOfAMove`.
