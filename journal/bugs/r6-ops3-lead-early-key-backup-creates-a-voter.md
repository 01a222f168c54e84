# A backup of keys from before the first installation makes a rebuilt host a voter

State: fixed.

**Found by** a model tester, by reading. A unit test confirmed the empty log; no loss of orders was provoked on real processes.

**How it showed.** With such a backup and silent status ports, `host install` formatted a first log. The operator would vote as if its disk were intact, although it had lost acknowledged entries.

**Cause.** The only record that an operator is new was a file in `keys/`, and silence of its peers counted as confirmation.

**Fix.** `host keygen` writes a second marker outside `keys/`, and a first log needs both. The first stays, because the installer of an earlier release needs it when going back. A copy of the whole directory has both, which is [a bug of its own](r6-ops3-lead-copied-directory-creates-a-voter.md).

**Cost.** Keys that were generated elsewhere, or by an earlier release, get no first log. `host install` says so, and names the step for a cluster that has never run.

**Test.** `BundleTest.backupOfKeysFromBeforeTheFirstInstallationCreatesNoVoter`.
