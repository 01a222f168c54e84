# Leads and documented limits of the registry and of restore

Leads that were bugs have their own files: [an abandoned history and a wrong generation](bugs/lead-restore-from-abandoned-history.md),
[revoked keys after an accepted loss](bugs/lead-accept-loss-drops-revoked-keys.md), [`diff`](bugs/lead-diff-ignores-damage.md), [an abort without the mirror](bugs/lead-abort-without-mirror.md),
[refused receipts](bugs/lead-refused-receipt-ignored.md) and [large fundings](bugs/lead-large-funding-confirmed-early.md). The verdicts below come from reading the code, unless they name a test or a run.

## Leads

**`restore` drops the log that was kept for a lagging archive.** Fixed earlier by [new-ops-07](bugs/new-ops-07-log-kept-for-an-archive.md).

**`restore` has no fallback for a damaged oldest snapshot.** Fixed earlier by [found-ops-04](bugs/found-ops-04-damage-in-superseded-data-blocks-restore.md).

**A second accepted loss uses a stale receipt.** Fixed earlier by [found-ops-05](bugs/found-ops-05-second-accept-loss-uses-stale-receipt.md). The tester's script was rerun, and no longer reproduces it.

**Key 1, revoked in the lost history, locks the administrator out.** It does if the key that replaced it was lost too. That is the safe outcome: key 1 was revoked for a reason, its secret
follows from its id, and `restore` cannot sign a new key. `lucerna admin` uses only key 1, so only a program can revoke it. `restore` now says how to admit the key at one gateway and replace it again.
That procedure was not run.

**A stalled data disk raises "cut off from the registry".** True: one thread polls the registry and writes its receipts. The effect that the alarm states and the handover are right, so
only its text changed, which now names both causes. No test stalls that write.

**`restore archive-0` on the archive's host fails with "cluster-G.toml does not exist" during an upgrade.** No loss: the command changes nothing and names the file, which it needs to write
that cluster's data. The manual now says so.

## Documented limits

**A handoff, or the certificate of an abort, waits while no gateway runs.** Inherent in the recovery from rolled-back disks. Both have effects outside the log, and only a gateway's
record keeps a rollback from replacing one by the other. No client can trade meanwhile, and the wait ends when one gateway runs.

**`restore --accept-loss` drops acknowledged orders and revocations.** Inherent: it runs after the disks that held them are lost. Revocations are kept if the registry or another log has
them, and the remainder is fixed in [kb27](bugs/kb27-restore-revives-revoked-keys.md). That an old backup cannot be restored is the known issue [kb24](bugs/kb24-old-backup-cannot-be-restored.md).

**Two old copies of the registry repeat payments, and an accepted loss leaves deposits uncredited.** Fixed by [kb01](bugs/kb01-claim-paid-twice.md),
[new-registry-01](bugs/new-registry-01-changes-without-receipt.md), [kb06](bugs/kb06-accept-loss-drops-deposit.md) and [new-registry-09](bugs/new-registry-09-old-deposits-not-debited.md).

**Haircuts take other traders' gains, and one owner of both sides of a gap is paid by the insurance fund.** The first is inherent: the winners of a gap are owed more than its losers and the
fund hold, so the vault cannot pay every balance unless some are cut. The second is the known issue [kb03](bugs/kb03-both-sides-of-a-gap.md).

**The engine credits nothing for a deposit beyond a total of 2^59, and credits an invalid account id to account 0.** No bug: the registry has the same two limits, and refuses such a
deposit or funding before it numbers it (`LedgerTest.refusedFundingHasNoPartialEffect`). The engine's rule only keeps a false input from stopping it.
