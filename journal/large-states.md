# Ten million accounts

## Problem

With a million accounts and 120 million orders, a snapshot of 3.4 GB took 75 to 80 s. Only 4,194,302 accounts could hold money,
because one request carried all withdrawal leaves. The benchmark logged in once for each account.

Unless stated, the figures are from a 32-core machine that other jobs kept at a load average of 10 to 110.

## Withdrawal leaves

| Option | Outcome |
| --- | --- |
| A sparse tree by account id | Not built. It changes the root, so the registry would serve two kinds of proof |
| Upload the changed leaves | Not built. An operator that has restored lacks the base, so it needs a full upload too |
| Pages of 4,096 leaves as rows of the registry | Not built. Its journal is never compacted |
| The same pages, assembled in memory | Chosen. A page is a whole subtree, so roots and proofs are unchanged |

An operator holds one page while it saves, and 64 while it uploads. A first withdrawal shifts all later pages, so a checkpoint costs up to
12 bytes for each account that has withdrawn. The registry keeps them in one array, 806 MB at the limit, and its heap may now grow to 8 GiB.
The largest divided upload that was run has 266,241 leaves.

## Saving

Most of those 80 s follow from the pace: 24 MiB/s for 20 s, and 100 MiB/s afterwards, with encoding and writing in series. The pace now comes from
the state's size and a deadline of 20 s. A block counts a sixteenth while the log has been idle for 2 ms, which never applies at the reference load.
Feedback from the mean sync time was not built, because a mean does not protect the tail.

Tasks scan and sort parts of a table, and encode batches of 1,024 records. The snapshot thread cuts their bytes into chunks, so no format changed.
The table has two alternating runs on the 1.07 GB snapshot of `large.toml`, in memory. Each reproduced the signed digest.

| Step | Before, s | With four more threads, s |
| --- | --- | --- |
| Encode and hash 20 million orders | 4.6, 4.1 | 1.1, 1.1 |
| 10 million accounts and their keys | 2.1, 2.5 | 1.2, 1.3 |
| The whole state | 8.0, 8.1 | 3.2, 3.4 |

Hashing stays on the snapshot thread, since it is four times as fast as the highest default pace.

## Loading

That snapshot loads in 6.0 and 6.3 s, of which the orders take 2.3 and 2.6 on 12 threads. Decoding the accounts, keys and positions
in shared tasks gave 6.3 and 5.5 s, so it was dropped without a commit. The guess that decoding dominates was wrong: those
sections fell only from 3.2 s to 2.9 and 2.5, and the rest is their serial insertion.

## The benchmark

| Obstacle | Change |
| --- | --- |
| One login for each account's final read | `AccountsQuery` lists them in pages. The whole final check takes 31 s |
| Two round trips for each list of administration commands | 16 lists are in flight |
| The deposits passed 2^59 units after 2.5 million accounts | An idle account gets the collateral of one order |
| A commit for each 1,000 deposits | A backlog is fetched in pages of 10,000 |
| The operators' deposit receipts filled their heaps | The replicated registry has none |

The set-up then took 145 s, and positions and books 100 s. A checkpoint of 1.07 GB was registered after 19.3 s at 200,000 messages/s, and no promise was
broken. Each operator had 11 GB resident. The run missed all its latency bounds, with a steady p99 of 169 ms and a send lag of 54 ms at a load average of 80.

**Two failures of the run with 120 million orders remain unexplained.** Its `TimeoutException` can only have come from the controller's fixed limit of 180 s on a task.
That is now a P8 violation in a report, but why a read went unanswered is unknown. Its gateways' links fell silent twice. Neither recurred in the run above, and
three states of that size did not fit the available memory.

## Gateways and archives

In a run with 10 million accounts at 5,000 messages/s, an unchanged archive was 47 ms behind, with 3.7 GB resident and an index of 145 MB.

A gateway derives a key's secret from its id, so it has no table of keys. It did keep the budget of every account that had ever logged in,
and now evicts those without a connection or a debt. The tickers load their candles eight at a time over a session without a rate limit, where they
waited 10 ms for each. Calls about a few markets read only those. Neither change was timed.

The reserved price levels still cover 2^20 accounts. Sixteen for each of 2^26 accounts would exceed the limit on open orders.

## Restarting all operators

One run of `reference.toml` on an idle machine lost power twice. **Both required figures are missed.**

| Step | 22 s after an epoch's end | 59 s after it |
| --- | --- | --- |
| From the launch until the state is loaded | 8.4 s | 7.8 s |
| Replay | 7.4 s for 4.4 million messages | 15.7 s for 11.8 million |
| Trading resumes, against 8 and 12 s | 16 s | 24 s |

TLS handshakes took 10 CPUs during the first replay. After 10 s without a feed the gateways close their 10,000 subscribers, and a session without a
connection did not share the probes of its thread. It now does: 200 sessions make at most 62 attempts in 3 s in `GatewaySearchTest`.

With that change, on the loaded machine and without CPU placement, trading resumed 8.8 s and about 9.5 s after the launch early in an epoch (load average 33 in the
first run), and 20 s late in one (load average 135). These runs differ from the table's in machine and placement too, so they do not isolate the change.
The late case needs a replay of 1.5 million messages/s or more beside the clients' load.

## Independent tests of the shared encoding (model-labelled)

Snapshots that 1 to 16 further threads encoded while orders executed had the bytes of one thread's snapshot. `ConcurrentRestoreTest` keeps that check for 1 and 6 threads.
`RunPlanTest` still asserts the exact assignment. The test that `GlobalLimitsTest` lost covered a limit that no longer exists.

## Saves that missed their deadline

Checkpoints of `reference.toml` registered after 34 to 42 s. The registry was not the cause: it followed the certificate within 0.4 s on a busy machine, and within 20 ms on an idle one.
Nor was the set-up's checkpoint, which a run without one showed. On an idle machine three saves took 26.5, 21.9 and 21.9 s, and the snapshot thread waited for one of the seven unclaimed CPUs
three times as long as it ran. The pace aimed at exactly 20 s, and the pacer forgets all but 2 ms of a delay, so each wait and all encoding added to that. The runs of 34 to 42 s were not traced.

The rate now follows the remaining bytes and the remaining time, up to 100 MiB/s, and the deadline is 15 s. A save has as many writes as before. A busy epoch is divided into parts of 45 s
instead of 60, which shortens a restart's replay and costs a third more saves. The four encoding threads of each operator woke every millisecond on those same CPUs, and now start only from 64 MiB/s on.

On a busy machine without CPU placement, registration fell from 21.5 and 20.2 s to 13.6 s. **With placement the fix is only partial.** On an idle machine the first saves of two runs of `restart.toml` took 20.2 and 26.4 s,
and registered after 20.7 and 28.7 s, while saves during a replay, when no thread polls, took 2.6 to 3.1 s. So the wait for a CPU limits a save even without pacing.
A short time slice for the snapshot thread, and a CPU of its own during a save, are untried.
