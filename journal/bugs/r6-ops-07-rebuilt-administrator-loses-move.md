# Rebuilding the administrator's directory undoes the end of a move

State: open.

**Found by** a model tester, on real processes.

**How it showed.** After the procedure "Replacing a host", the manifest suspended the moved server again, and its host refused the next bundle.

**Cause.** Only the moved host gets the last manifest of a move, and the procedure copies the manifest from a gateway.

**Possible fix.** Keep the latest manifest of all hosts in the rebuild. There was no time to attempt it.

**Test.** `BundleTest.rebuiltAdministratorDirectoryKeepsTheEndOfAMove`, an expected failure.
