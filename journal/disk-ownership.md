# Wrong disks, and clients after a restore

## A foreign log

**Problem.** An operator with the log of a newer staging exchange won the election and overwrote the good majority.

| Option | Verdict |
| --- | --- |
| An owner file in each directory | Chosen, because it can name the owner. Alone it misses segments that are copied into the right directory |
| A new segment header | Rejected: half of the header's nonce can hold a checksum of the owner, in the same format |
| Trust an unmarked log at its first start | Rejected: the fault would remain for every disk of the release |
| Let an unmarked log only rejoin | Rejected: a cold start of a released cluster would have no voter |
| Look for evidence in an unmarked log | Chosen: a snapshot's entry, the administrator's signature, or a local majority. Without any, the administrator decides |

**Wrong guess.** The first owner file had no checksum, so a flipped bit, which the audit injects, would have stopped an
operator for good. A damaged file is now rewritten, and the segments' tags still protect the log.

A released gateway's files hold nothing that names an exchange, so they are accepted at the first start. Two released
logs of one cluster cannot be told apart either; recovery treats a swap like a rollback.

## A foreign secret

A gateway with another exchange's `api-master.key` started, and accepted that exchange's API keys for the accounts here. The
registry's `wallet-master.key` had the same gap, and so had a retired secret on an old disk.

| Option | Verdict |
| --- | --- |
| The exchange id in the key file, or a hash in `lucerna.toml` | Rejected: released servers read both files during an upgrade, and an id does not reveal a retired secret |
| Record the secret at a server's first start | Rejected: the first start is when the wrong file is likeliest |
| A public file of hashes, which travels in the bundles | Chosen. A released deployment is unchecked until a rotation or a bundle writes it |

## A replaced history

**Problem.** After `restore --accept-loss` an SDK client logged in again and kept its books.

| Option | Verdict |
| --- | --- |
| Compare sequence numbers at login | Rejected: they are reused, and a client that only reads has none |
| A history id in the replicated state | Not built: it changes the snapshot, and an operator that is still replaying would report the old id |
| A history id in the configuration | Chosen. A missed copy fails safe, because gateways refuse operators with another id and servers refuse older disks |

The released SDK reads no id. It numbers its reconnects from the microsecond of its first login, and fails when told that
a number is stale. So gateways call every number from before the restore stale.
