# Executing a batch while it is being synced

**Problem.** An acknowledgment waited for the sync, then for the engine on two operators, then for a follower's hash. A
prototype that executed each entry at its append took the reference p99 from 1.80 to 1.38 ms. But an operator that has
executed an entry which a later leader replaces holds a void state, and a restore takes seconds.

| Option | Replaced executions | Cost |
| --- | --- | --- |
| Execute at the append, restore on replacement | Every leader that is paused or cut off under load | After two such faults within one restore, two of three operators have no state, and trading stops although a majority is up. Rejected without building it |
| The same with an undo log | The same, undone in microseconds | Every write to records, indexes, free lists and heap fields needs a before-image, on the thread that bounds the highest rate. A write that is missed diverges only after a fault. Not built |
| The same with a second engine that follows the commit index | The same, by a swap | Twice the memory and one more CPU for each operator. Not built |
| **Execute once a majority has received the entry in its own term** | Only if a member of that majority crashes before its sync, and the executing operator then misses the election | The leader starts one round trip later, which on one machine lies inside the sync |

The last one needs no undo. Raft's vote compares the last appended entry, durable or not, so an entry in a majority's
memory is in every later leader's log unless one of them forgets it. Pauses, partitions and changes of leader therefore
never void a state. A crash together with a partition can, and takes the restore that a rolled-back disk already took. The
majority that elects the new leader is by construction one that did not execute the entry, so no failover waits for it.

With three operators a follower knows on receipt that two logs hold the entry. Its output hash tells the leader the same,
so there is no new message. With four or five, a follower would need a receipt from each peer and a notice from the leader
for every entry. That doubles the leader's system calls to hide one sync behind two round trips, and was not built: such
clusters execute at the commit.

Epoch ends and handoff entries wait for their commit, because they have effects outside the engine.

## What had to change with it
- The verified index is the lower of the majority's hash index and the commit index. `ExecutionProgress` stops the operator
  if it ever passes the commit index.
- A follower states no hash beyond what the present leader has sent it. Otherwise an entry of an earlier term, executed but
  not yet replaced, would look like a divergence.
- The simulator required one batch for each input position. It now also records the entries that each crash finds unsynced,
  and lets exactly those be replaced.

## Bounded output
The ring limited unhashed *input* to 2 MiB, and orders that each sweep 512 others turn that into gigabytes. A replay
submits at full speed, so all operators ran out of heap at the same entries. The engine now waits while 160 MiB of output
is unpublished. One entry's output was also hashed in one piece, on the thread that sends heartbeats; it is now hashed
256 KiB a duty cycle.

## Measured alone
Three alternating pairs, 29f0945 against 4fc93db, 16 s of the reference mix on 4 million orders, 32 Zen 3 CPUs. The first
pair had 0.7 CPUs of steal.

| Figure | Before | After |
| --- | --- | --- |
| Mean sync, µs | 405, 223, 205 | 383, 234, 215 |
| Mean from append to verified, µs | 1,010, 478, 443 | 872, 437, 397 |
| p50, ms | 1.09, 0.69, 0.62 | 0.97, 0.63, 0.60 |
| p99, ms | 3.94, 1.87, 1.62 | 3.90, 1.92, 1.45 |

About 45 µs of the mean, with slightly slower syncs. I had expected the prototype's 0.4 ms at p99, and these runs do not
show it. 2,000 simulator seeds passed on this commit.

## A wrong guess: the standby
I first let a standby cluster execute early too. Its import window follows execution, so slow disks no longer held the
import back. It executes at the commit.

## The window of batches
The leader kept 6 batches in flight while a risk scan was pending or a price report unexecuted, 4 after a large output, and
otherwise 64. With scan slices an eighth of the size that limit was most of a scan's cost. One rule on the last execution
time replaced the three, and with them `SliceCounter` and a hint from the input validator. It was not timed apart from the
smaller slices.

## Independent test with four and five operators
A model tester simulated a bare majority that executes entries, of which a part then loses them with its power and elects a leader with the others.
In 802 of 840 such rounds, on 210 seeds, the old leader dropped its state. No check of results, reads, feeds or checkpoints failed, and the cluster always healed.
Pauses and partitions alone cause no restore with five operators either (`ExecutionDuringSyncTest`).
