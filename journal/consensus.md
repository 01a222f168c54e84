# Elections and recovery

## Problem

The acknowledgment gap after a frozen leader must stay under 150 ms, and a node that returns with an old or empty disk
must not cause the loss of an acknowledged entry. Times below are simulated (`ElectionTest`: round trip 2 to 4 ms, sync
1 ms, 200 seeds each).

## Election timing

Raft's random timeout in [T, 2T] gives a gap of up to 200 ms plus an election at T = 100 ms, and a closed connection
makes all followers candidates in the same instant. That was not built. Instead the first attempt is ordered by ring
position, and later attempts are random. The test asserts these bounds, and that exactly one term is used:

| Operators | Leader silent | Connection closed |
| --- | --- | --- |
| 3 | 125 ms | 25 ms |
| 5 | 135 ms | 35 ms |

A first draft let every granted pre-vote postpone the voter's own timer. On paper, a node that can send but not receive
then postpones everybody forever, so the postponement and the tie-break apply only once after each leader.

Exponential backoff for slow disks was considered and not needed: votes that arrive during the next pre-vote still
count, and timers stop while the vote is being synced. With one 700 ms disk of two, a leader is elected.

## Ordering incarnations

Incarnation ids are random, so a leader cannot tell which of two is older. Keeping a set of retired ids fails if an old
incarnation's reply is first seen after the new one's: the live node is then ignored forever. Instead every restart of a
follower's replication stream gets a new stream id, which replies echo and only a running process can learn.

## Changes to the recovery design

- **A probe precedes the new term.** A restarting node that adopted the Unix-millisecond term first would depose a
  working leader with its next reply, on every restart.
- **Empty and damaged peers do not count** toward the majority of answers or toward "all peers answered".
- **A peer's floor can be asked for again.** A peer can report uncommitted entries and then fail for good. The majority
  that remains could never satisfy that floor, against P8 (`floorOfFailedPeerDoesNotBlockMajority`). Repeating the query
  is as safe as a restart. The witnesses' floor is kept.
- **A commit can be revoked.** With the follower commit, a follower can execute an entry that only it and the leader
  hold. If the leader's disk rolls back while that follower is cut off, the entry is replaced, and no witness knows it.
  Nothing was released, so the follower reloads its state (`revokesCommitThatRollbackLostBeforeRelease`).
- **Gateways must witness feed events and read replies too,** since a follower can publish an entry before the leader's
  results reach any gateway.
