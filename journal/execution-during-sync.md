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
