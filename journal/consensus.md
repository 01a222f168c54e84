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

## Rollbacks of entries that no client saw

Three seeds of a large run failed with one root cause: a snapshot or the other cluster acted on a committed entry that no
gateway knew of, and a rollback then lost it.

| Seed | What was lost | Result |
| --- | --- | --- |
| 141689 | Green's entry that a snapshot named | Two followers had a log base beyond the leader's log; endless elections |
| 315959 | Blue's batches that green had imported | Blue's `ABORT` did not follow green's state, and green stopped |
| 329003 | Blue's `SEAL` and `COMMIT`, which green had imported | Blue aborted and signed its own checkpoint while green was active |

329003 had been filed as a repeat of 141689 from its symptom. It was two active clusters, and could have lost
acknowledged orders had the gateways followed blue first.

| Option | Verdict |
| --- | --- |
| Locate imported snapshots by input position alone | Rejected on paper: it fixes only the first, and a follower that has pruned would have to discard its log. Kept as a fallback for a snapshot that the committed log contradicts |
| Green's operators as blue's witnesses | Rejected on paper: a rolled-back blue may not know that green exists, so it cannot wait for it |
| Witness every exported entry | Rejected on paper: a round trip to the gateways for each batch. Green can heal from a later checkpoint instead |
| Gateways witness epoch ends and handoff entries | Chosen. The notice leaves at commit, in parallel with execution and verification |

The first version waited 2 s for a witness and then went on in every case. That delayed checkpoints while gateways were
cut off, which `resendAfterFailoverTakesEffectOnce` caught, and it left `COMMIT` unprotected after 2 s. Now only a
snapshot has a timeout, of 250 ms.

## Failovers of 302 to 517 ms

Eight of the 13 seeds were traced. In six, the old leader restarted within the election. A new leader knows no active
voter for one round trip, so its followers answered the recovery probe, and the query's term then deposed it, once or
twice. A node now also declines for 4 T after its last contact with a majority, less the nodes whose links closed or
that asked themselves. In the other two, a rebooted operator was elected 330 to 510 ms before the gateways noticed their
dead connections, because they sent only one hello a second. They now probe a silent link every 75 ms.

## Rejoining late in an epoch

A wiped operator had to receive and replay the log since the last snapshot: up to 120 million messages. The leader now ends
the epoch early for it. A trigger on the follower, from its measured replay rate, was rejected on paper: it needs a loaded
state first, which adds about 12 s.

One run at 5d316c6: `reference.toml` with ten-minute epochs, a follower wiped after 100 s (about 19 million messages and no
snapshot yet), 70 s of steal in the run.

| Seconds after the operator's start of recovery | Event |
| --- | --- |
| 0.3 | The leader ends the epoch |
| 5.6 | The operator votes: no log had been pruned, so it needed no snapshot for that |
| 9.0 | The checkpoint of 439 MB is certified |
| 21.8 | The operator has loaded it |

`rejoin_s`, until it was less than 1 s behind, was 30.5, and the longest gap 27 ms. Behind a pruned log it can vote only
after the load. That case and the full ten minutes were not measured, nor was a run with the later parallel restore.

A run on several machines then showed an early end during a running save, which got no checkpoint. It now waits for that
save, and saves run at 100 MiB/s while a peer is far behind.
