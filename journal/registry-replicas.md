# Three replicas of the registry

## Problem

A change needed [both copies](registry-durability.md) of the journal, so the loss of either of two sites stopped deposits, claims and
checkpoints. Beside the mirror, deposit receipts, wallet totals and cluster receipts formed a second, lossy replication protocol.
The two had 26 recorded bugs. Most were a kind of row that the receipts did not restore, or restored twice.

## Options

| Option | Verdict |
| --- | --- |
| Two mirrors, and a command that promotes one | A manual step, and a third protocol of our own. Not built |
| The operators store the journal, and the registry's servers are stateless | A second server must agree with the first on each entry, which is Paxos over the operators' files, with a change of members at each upgrade. No read would work without the operators, and `restore` needs one. Not built |
| Three replicas on `core/consensus`; the operators witness one high-water mark | Survives a site, and detects that all replicas are old. But it can then only give up the entries, which brings back [kb06](bugs/kb06-accept-loss-drops-deposit.md) and [new-registry-02](bugs/new-registry-02-backup-before-upgrade.md) |
| The same, and each operator also keeps the committed entries | Chosen. The copy is a backup: it takes no part in agreement, and restores the exact journal, so no code depends on the kind of a row |

## Design

- **The journal file is the Raft snapshot.** Its format is unchanged, so migration is a copy to two new replicas. A replica copies committed entries from any other,
  and the hash chain refuses another history. Each record carries the head, and the log keeps the last record, so an old file always shows.
- **Raft has no witnesses here.** With them, a survivor that restarts would wait for the lost site or for every operator. A majority recovers instead, and each new leader repeats
  the check that a restart had. An operator's receipts form one chain, so two entries of one number cannot both get a majority.
  The cost: if one replica is lost and another is rolled back, reads can be old until the first operator presents its receipt.
- **A read costs one round trip** to a second replica. A lease would let a paused leader answer from old tables.
- **The replica that most operators reach leads,** and the first in a tie. Released servers know only its address. Forwarding would have to carry the caller's certificate and its revocation.
- **One machine has one replica,** and no Raft. Its mirror was on the same disk, and the operators' copies cover the loss of that directory.
- **An operator's copy is not truncated.** Any window brings back the lossy case. It stops at the volume's free space instead, which stops transfers and not trading.
  It grew by 350 bytes for each funding.

## Claims while the operators are down

That cannot be safe. Such a payment is on the replicas' disks alone. If all are put back, every disk is as if it had not happened, and the
claim is paid again. `registry --confirm-journal` remains for an administrator who accepts that.

## Measurements

One machine of 32 cores, shared with other work at a load of 40 to 80. `bin/audit --scenario fail_registry_replica`, with five operators, timed a funding from
the start of each fault of the leader. Before, it waited until the fault ended.

| Fault | Terminated | Killed | Isolated | Inbound cut | Power cut | Paused | Outbound cut | Disk stalled |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ms | 135 | 519 | 753 | 1,122 | 1,195 | 1,260 | 1,464 | 2,842 |

Three alternating runs without faults. The operators' polls dominate a single transfer, and one synced entry at a time limits the rate.

| | Mirror as a server | Three replicas |
| --- | --- | --- |
| Median of 60 fundings in sequence, ms | 69, 75, 79 | 72, 67, 79 |
| Fundings a second from 64 clients | 108, 83, 73 | 112, 159, 69 |

## Wrong guesses

- The first leader of a new exchange could have an empty journal, because the others joined before the first replica had created it. That one now answers no peer until then.
- A copy that ended at the peer's length missed a different history of equal or greater length. It now also checks the peer's head.
- The other replicas read the wallet secret from the first one's key directory. Only the test with separate directories showed that.
- With all three disks full, each replica took a record that it had failed to apply for one that no replica has, and the leader stopped for good. The audit found that. A failed append now replays the log.
- At first the first replica always led. After its move to a new host, the running operators did not know its address, and every transfer was refused.

## Independent test (model-labelled)

Real processes ran under deposits, withdrawals and claims, at a machine load of 40 to 60. No deposit, payment or checkpoint was lost or repeated in six rollbacks or crashes of all replicas,
five losses of a site with an old or empty second replica, and three rollbacks after a handoff from b9a7f895, whose `--accept-loss` had left a debt.
After three pauses of the leader, a deposit took 1.2, 1.2 and 1.4 s, and the next checkpoint of 2 s epochs 2.3, 1.7 and 2.2 s. A claim took 1.1 to 1.2 s after three pauses of a site. With an empty second replica, nothing is served until the third runs.

| Find | State |
| --- | --- |
| An operator that crashed between its copy's sync and its receipt's set the whole copy aside when an unconfirmed leader returned that receipt | Fixed |
| A funding of 200,000 grants moved the leadership away and back three times, because operators that awaited a response counted as absent | Fixed |
| A page of 10,000 deposits became one log entry of 260 kB, which stopped each leader with a lower `max_payload_bytes` | Fixed |
| A new leader asked for every page of the leaves, not only the changed ones | Fixed |
| With released operators, a rollback and `--accept-loss` turned a wallet of 100 and one repeated deposit of 60 into 160. The released registry restored that deposit | Fixed: the registry issues deposit receipts to those operators again, and restores from them. Refusing the acceptance would have left no way out, and refusing repetitions alone would have left the wallet undebited |

Of the changed tests, two were looser. `DepositRecoveryTest` had lost its cases for debts and request ranges, which `AcceptedLossTest` now has.
The simulator's `Treasury` ignored every unavailability in a claim, and now ignores only lost leaves. The others are as strict, or tested removed code.

## Not done

The product grew by about 350 lines: 2,000 went, and the Raft node needs links, chunked records and read probes. The simulator runs one replica and the return of
entries; the replicas' Raft is tested only on real sockets.
