# kb27: A restore makes revoked keys valid again

State: open.

**Found by** the project itself, and listed as a limit in the manual.

**Symptom.** A key that was revoked in the lost part of the history logs in again until the administrator repeats the revocation.
The id of a lost key can also be issued again, with the same secret, if more than 10,000 ids were lost or a program ignores
`first_key_id`.

**Cause.** Issued and revoked keys are recorded only in the log and the state, which a restore sets back, and a secret derives
from the key's id.

No fix has been tried yet.

**Test.** `AdministratorCommandTest.revokedKeyStaysRevokedAfterARestore` is an expected failure. The reuse of an id has no test.
