# Rejoining with an empty disk, and a new cluster's catch-up

**Problem.** A follower that was wiped under the reference load needed 39 s to be under 1 s behind, against a bound of 30.
A new cluster needed 31 s against 25, and the old one's p99 was 13 ms for as long as the new one stood by.

## What the time line showed

I sampled the returning operator's status and each thread's CPU and run-queue time every second. The first run had 7 CPUs
of steal, which made every step slow, and so easy to see.

| Finding | Evidence |
| --- | --- |
| The ports opened only after the warm-up, on the few CPUs that no polling thread held | 19 s from the start to the first link, with the compilers waiting three times as long as they ran |
| The operator fetched the whole log while the leader still had its start, and executed it | All of it was discarded when the checkpoint arrived |
| It could switch to a later checkpoint only once, and used that up on one that was already old | It loaded epoch 1 while the leader was ending epoch 2 for it |
| Saving, certifying and loading ran one after the other | |
| Each 128 KiB of a download was a synced write that extended the file | From the code: 3,400 journal commits on the log's disk, in series with decoding |
| The pacer gives no credit for encoding, so 100 MiB/s meant about 60 | From the code |
| A first touch of memory is expensive on a virtual machine whose balloon returns free pages | 2 GiB took 0.1 s of CPU when the host still had the pages, and 2 to 12 s otherwise |

## Options

| Option | Verdict |
| --- | --- |
| Load the old snapshot and replay, as before | Needs 2 minutes late in a ten-minute epoch |
| Wait for the early checkpoint, and fault memory in meanwhile | Not built: it needs the size of each table in advance, and overlaps only the page faults with the save |
| Load the checkpoint while a peer saves it | Chosen. Download, decoding and page faults all overlap the save. The hashes are compared with the certified manifest afterwards, so a wrong draft costs only time |
| Let the follower decide when to wait | Rejected: both sides would apply one threshold at different moments. Only the leader knows whether the others can certify without it |
| Drop append requests on the follower while it waits | Rejected: it would lose the heartbeats too. The leader withholds old entries instead, and never from a voter |
| A class archive for the start, which is 2 to 3 s of class loading | Not built: the archive is written at an orderly exit, which servers do not have |

The changes were measured together, not one by one.

| Run, 16 million orders at 200,000/s | Start to first link | Draft to certificate | Restored | Under 1 s behind |
| --- | --- | --- | --- | --- |
| Reference workload, a follower at 95 s, 29 CPUs, 21 s of steal | 2 s | 6.1 s | 10 s | 13.9 s |
| 2,300 sessions, ten-minute epochs, a follower before the first checkpoint; shared CPUs, files in memory | 2 s | 6.4 s | 13 s | 16 s |
| The same run, the leader | 4 s | 5.9 s | 13 s | 17.4 s |

The longest acknowledgment gap was 21 ms in the first row, at the kill, and 129 ms in the last, which has an election.

## Polling during an upgrade

No thread polled from a new cluster's start until 10 s after the handoff. A cluster that has caught up needs only 0.8 CPUs
for each operator, so polling now stops only for the catch-up and around the handoff.

| Phase, on 29 CPUs with 1 million orders and 4 s of steal | p99, ms | Longest gap, ms |
| --- | --- | --- |
| Before the new cluster starts | 4.4 | 1.5 |
| Its start and catch-up, no polling for 8 s of 17 | 15.6 | 9 |
| It stands by | 3.9 | 3.5 |
| The handoff, no polling for 8 s of 11 | 15.2 | 14.3 |
| Afterwards | 5.5 | 2.5 |

From `SEAL` to the first gateway that followed the new leader took 8 ms. The window without polling has since been
shortened to 4.5 s. **Wrong guess:** a run on all 32 CPUs had a p99 of 20 to 40 ms while the new cluster stood by, and I
suspected the design. Other jobs filled three of the unclaimed CPUs in that run.

In that run, with the full state, the catch-up took 33 s: 6 s to start, 12 s to load and 13 s to replay at 970,000/s. The
three operators used about 220 s of CPU for it, so on one machine the catch-up and the old cluster's p99 trade against
each other. The replay is bound by the matching thread, at 95% of a CPU; the consensus thread is at 85%.

A last run of `upgrade.toml` with the full state, on 29 CPUs with 12 s of steal, caught up in 28.4 s, which still misses the
bound: 4 s to start, 12 s to load and 12 s to replay at 977,000/s. The gap at the handoff was 9.5 ms. Its p99 was 10 to
20 ms before the new cluster started, so it says nothing about the upgrade's. Entries of 7 messages replayed at about
850,000/s and entries of 50 at 1.35 million/s, so the cost for each entry is the next thing to reduce.

## A load that closed its own links

The chunk after the open orders builds all books, which blocked the snapshot thread for 2 s in these runs. Reading the code
for longer blocks, I found that after 5 s the thread would count its own work as its peers' silence, close every link, and
abandon the download for lack of a holder. A ten times larger state would have done so on each attempt. A test reproduces
it, and a duty cycle now counts for at most 1 s of the timeout.

## A wait without an end

A model's review found that every save of the leader renewed the wait for the certificate. With short epochs, and a
certificate that needed the waiting operator itself, it never loaded a state. Only the awaited save renews the wait now,
it has an absolute bound, and it never resumes. `CatchUpTargetTest` has the case.

## A new cluster beside the old one

Three runs on an idle 32-core machine, with a phase of 34 s that the catch-up nearly fills. The first was profiled and had steal.

| New cluster | Old cluster's p99 before, during | Catch-up | Rate |
| --- | --- | --- | --- |
| Unchanged | 2.4, 13 ms | 22 s | 959,000/s |
| In scheduler groups of nice 19 | 0.9, 7.4 ms | 30 s | 646,000/s |
| Confined to 12 CPUs | 1.05, 8.0 ms | 20 s | 904,000/s |

**Wrong guess:** the disk. The old cluster's mean sync rose only from 0.2-0.3 ms to 0.3-0.5 ms. Its p99 was 6 to 10 ms in nearly
every second without polling, even with 7 idle CPUs and the new cluster at the lowest priority. It polls on 24 CPUs, its other threads
need 3, and the catch-up needs 6 to 8, so one such machine cannot give both. What remains is to shorten that time. The
[faster start](restarts.md#second-round-an-idle-machine) does so.

The engine threads ran 80% of the time in the replay, and waited for a CPU in half of the rest.

## Catch-up across a network

One TCP connection between two machines carried 27 to 59 MB/s, which is 0.65 to 1.4 million messages a second.

| Option | Verdict |
| --- | --- |
| Compress the entries | Rejected: a released cluster could not send them |
| Ranges of 2 MiB over four connections to each follower | Chosen. It needs no new message: a range is a stream whose byte limit is its estimated size |
| Count only bytes, and not entries, in the importing leader's window | Chosen. 4,096 entries of 8 messages in a commit time of 30 ms were 1.1 million/s |

The new leader still sends to each of its followers over one connection. Both changes were checked in the simulator.
