# kb27: A restore makes revoked keys valid again

State: fixed.

**Found by** the project itself, and listed as a limit in the manual.

**Symptom.** A key that was revoked in the lost part of the history logged in again until the administrator repeated the revocation.
The id of a lost key could also be issued again, with the same secret, if more than 10,000 ids were lost.

**Cause.** Issued and revoked keys were recorded only in the log and the state, which a restore sets back, and a secret derives
from the key's id.

**Fix.** The engine tells a listener of each key that it issues or revokes, and every operator posts that to the registry at once. `restore` writes
the revoked ids to `history.toml`, whose keys the gateways refuse, and starts `first_key_id` after the highest issued id. Scanning the log for signed
commands was rejected: any trader can log a forged one, and each would cost a verification. Making a revocation wait for the registry was rejected
too, because it must work while that is down.

For a revocation that no operator could post, because the registry was down or of an earlier release, `restore` also replays each log of an operator or archive
on its host that reaches beyond the source (`LostKeyChanges`). A file of pending revocations on each operator was rejected: it would be written after the
acknowledgment, and be lost with the same disk as the log.

`admin revoke-key` also records each acknowledged revocation in its deployment directory (`RevocationRecords`), which `restore` reads there.
A model tester found that those ids did not raise `first_key_id`, so a later key could get a refused id; they now do. A command that ends with an unknown outcome records nothing.

A revocation by a program was still lost with every log while the registry was down. Under rules version 6 the engine sends a `KeyRevokedOutput` to all shards.
Each gateway syncs the key to its file `revoked-keys` before it releases the result, and `restore` reads those files (`GatewayRevocations`). That adds two syncs to a revocation, and to the results behind it.

A model review found that a failed write of that file dropped the ids. The gateway now keeps them and retries.

The result was still released after a failed write, because holding it would have let any trader's revocation stop a gateway with a full disk. A gateway that stopped before the retry had no record.
A start now fills the file with zeros up to the highest key id, so a write needs no free space, and a failed write holds the result as one of the witness file does.

**Limit.** If the gateways' disks are lost too, the surviving disks are as if the revocation had never been made. So `restore` sees the same files whether a key was revoked or not, and must accept both the revoked and the valid key or refuse both.
Refusing revocations while the registry is down would keep a leaked key working. The manual therefore still says to repeat revocations. A program must still honour `first_key_id`.

**Failed attempt.** To refuse both, `restore` was made to rotate and retire the master secret. On real processes the revoked key then got `BAD_PROOF`, but so did the key of a trader who had revoked nothing.
And the expected failure remained: the revoked id is still valid, so its new secret works, and the administrator, who must now send every trader a new secret, has no record of which to leave out. The change was undone.

**Cost.** Two routes and two tables, whose rows an earlier registry cannot replay. One journal entry for each batch of key changes. After a restore
of an exchange with a revoked key, `history.toml` has a key that earlier releases refuse, so their servers do not start. `restore` replays one more log for each that is longer than its source.
Each gateway needs 8.1 MiB of disk, and does not start if it cannot allocate them. A gateway that cannot write the file releases nothing. On a copy-on-write file system that includes a full disk, as for the witness file.

**Test.** `AdministratorCommandTest.revokedKeyStaysRevokedAfterARestore`, `keyRevokedDuringARegistryOutageStaysRevokedAfterARestore`, `keyRevokedByTheCommandStaysRevokedAfterTheLossOfEveryLog`, `keyRevokedDuringARegistryOutageStaysRevokedAfterTheLossOfEveryLog`, `AccountChangeTest.holdsTheResultOfARevocationUntilTheKeyIsSynced`, `WatermarkSyncerTest.repeatsAFailedWriteOfARevokedKeyWithoutAnotherSyncRequest`, `releasedRevocationSurvivesAKillAfterAFailedWrite`, `preallocatesTheRevocationFileAndKeepsItsKeyIds`, `refusesAStartThatCannotPreallocateTheRevocationFile` and `KeyChangePublisherTest`.
