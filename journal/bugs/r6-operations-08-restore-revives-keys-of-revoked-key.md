# r6-operations-08: a restore revives the keys that a revoked key created

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A `manage` key was revoked during a registry outage, and every log was lost. After the restore, a key that it had created worked again.

**Cause.** The record of the command names one key, but the engine also revokes the keys that this one created.

**Fix.** `restore` asks the restored engine for those keys, by the function that the revocation itself uses.

**Cost.** None.

**Test.** `RecordedRevocationTest`.
