# Three sites on separate machines

## Questions

Sites, three registry replicas, two archives and the manifest have run on one machine only. At 1,000,000 messages/s that machine has no
idle CPU, so it cannot answer these:

1. With CPUs, disks and links of their own, do five operators in three sites hold 1,000,000/s, and 2,000,000/s for 10 s, with whole
   feeds? Do engine threads help? Which resource sets the limit? The bare network and a TCP echo over the same hops are measured too.
2. Do 200,000 sessions on 10 million accounts and 1,000 markets keep every promise when the leader's site silently loses power at that
   rate, or at the highest that holds? The bounds are a gap of 300 ms, settlement within 5 s and a rejoin within 60 s.
3. Does a live upgrade from b9a7f895, on a state within its limits, have a gap under 50 ms, and how fast does the new cluster catch up?
4. A site loss at 200,000/s with 10 ms between sites once left two requests unanswered (P10). Does that recur?
5. How long does trading stop when all operators lose power?

## Machines

The smallest layout that answers them seemed to have 39 machines, and five more for the upgrade.

| Role | Count | Cores each | Reason |
| --- | --- | --- | --- |
| Operators, as 2+2+1 | 5 | 8 | CPU placement needs 8 |
| Gateways | 12 | 8 | After a site loss, 8 hold 25,000 sessions each |
| Registry replicas | 3 | 4 | A heap of up to 8 GiB |
| Archives | 2 | 4 | Each executes the whole log |
| Load workers | 16 | 6 | 12,500 sessions each |
| The bench's controller | 1 | 4 | |

A process there may have 20,000 descriptors, so the large state needed 18 gateways. The six added machines also ran the upgrade's new operators.
Snapshots and archives were on another volume than the logs, which a power loss did not affect. The first site was the preferred one, so that the leader's site was known. A cut took up to
0.7 s to reach all machines, which may lengthen a gap. The echo sent 40 messages/s from each worker. The 13 runs took 477 core-hours.

The local rehearsals ran at a load average of 200, and showed only that the commands work. In the first, the set-up ended after time 0. The upgrade's had `NO_MAJORITY`
refusals without a fault (P8) on b9a7f895's servers, and a gap of 5.3 s while the new cluster started (P9). Neither was traced. **No run on separate machines had a violation, a skipped check or an unanswered request.**

## Rates on the reference state

Latencies are in ms. "Without" and "with" refer to a checkpoint.

| Commit | Variant | Offered/s | Acknowledged/s | p50 | p99 | Echo's p99 | Feed p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cf74ca9e | First attempt | 200,000 | All | 15 | 47 | 23 | 20 |
| | | 400,000 | All | 18 | 40 | 31 | 28 |
| | With | 600,000 | 596,000 | 26 | 332 | 44 | 51 |
| | | 800,000 | All | 23 | 109 | 41 | 49 |
| | 60 s, with | 1,000,000 | 989,000 | 34 | 261 | 77 | 807 |
| | | 2,000,000 | 1,332,000 | 35 | 418 | 133 | 3,801 |
| e0c16f0c | Without | 1,000,000 | All | 19 | 46 | 33 | 118 |
| | With | 1,000,000 | 987,000 | 19 | 176 | 32 | 59 |
| | | 2,000,000 | 1,531,000 | 32 | 171 | 80 | 1,057 |
| e0c16f0c, no CPU placement | Without | 1,000,000 | All | 20 | 59 | 49 | 121 |
| | With | 1,000,000 | All | 21 | 54 | 31 | 40 |
| | | 2,000,000 | 1,243,000 | 37 | 244 | 106 | 2,884 |
| e0c16f0c, 4 engine threads | Without | 1,000,000 | All | 26 | 105 | 50 | 103 |
| | With | 1,000,000 | 973,000 | 61 | 741 | 120 | 242 |
| | | 2,000,000 | 1,407,000 | 92 | 1,434 | 182 | 1,835, and 50 marked gaps |
| 8fcf153c | 60 s, with | 1,000,000 | All | 19 | 114 | 40 | 153 |
| | | 2,000,000 | 1,310,000 | 29 | 126 | 57 | 157 |

Each variant ran once, and steal varied: the leader lost 1 to 1.7 cores in the run with engine threads, and 0.1 in the others. So the table ranks no variant reliably.

- **The engine had no CPU.** On 8 cores the first attempt's leader gave its four to consensus, two order ports and the log writer. 87ec8844 ranks the engine first.
- **Windows slowed a lagging follower.** One that lagged by 1 s switched to parallel windows, and its rate fell to 140,000-430,000/s for 6 s. 9f788abc keeps one thread.
- **The limit.** Without polling, the engine's thread was 70-77% busy at 1,000,000/s and 82-94% at the limit; the next was consensus, at 62%. A new cluster replayed 1.8 million/s, so 2,000,000/s is out of reach here.
  How much of the difference to 1.3-1.5 million/s is the gateways' limit on waiting requests was not separated.
- **Not traced:** slowdowns of the leader's engine for about 1 s, mostly in checkpoints, and the feeds' p99. The two subscribers of all markets each use one connection, and followers on slow machines serve feeds.

## Site loss on the large state

| | cf74ca9e, first attempt | 21874d23 | 21874d23 | 8fcf153c, `-Xmx4g -XX:SoftMaxHeapSize=3g` |
| --- | --- | --- | --- | --- |
| Offered/s | 800,000 | 800,000 | 1,000,000 | 1,000,000 |
| Refused before the loss | 14.5% | 0 | 0.4% | 2.4% |
| p99 before the loss, ms | 926 | 80 | 202 | 226 |
| Gap, ms | 216 | 243 | 182 | 242 |
| Longest gap at a later leader change, ms | 419 | Under 243 | 222 | 212 |
| Refused in the next 90 s | About 10% | 5.4% | 23% | 12% |
| The registry accepts changes after, s | 1.3; stopped again for 45 | 1.3 | 1.1 | 1.0 |
| Rejoin of the two operators, s | 84, 90 | 49, 52 | 61, 61 | 72, 73 |
| Longest registration of a checkpoint, s | 47 | 31 | 37 | 35 |
| Major collections on a surviving operator, s | 199-257 | | 83-90 | 4-5 |

The second column has both fixes below and the two changes above, so their gains were not measured apart. A rejoin ends an epoch early, and the next checkpoint then queues behind that one.

### The heap grew with the accounts (833bf5e0)

The feed thread kept an object for each account that had ever had an event. Ten million deposits filled most of the 2 GiB heap. The collector ran continuously, one follower stood still for 4 s, and the
preload had ten elections. After the fix no preload had one.

| Option | Outcome |
| --- | --- |
| A larger heap | It only moves the limit |
| Evict when a block of the history is overwritten | Not built: a second lookup for each record, in bursts of 16 MiB |
| Beyond 262,144 streams, check 8 for each new stream and each entry | Chosen. A smaller exchange runs as before |

The map's arrays do not shrink, and kept 135 MB. A checkpoint's equity pages are a second use that grows with the accounts: 160 MB a copy here, and 507 MB of byte arrays were live at the end of one run.
That attribution is from reading the code. The pages are still on the heap. The larger heap removed the collections, but only half of the refusals.

### A registry replica led before it could answer (e0c16f0c)

A restarted replica votes at once, but needs about 50 s to build its tables from ten million deposits. The first replica is the preferred leader, so it got the leadership after 7 s, and nothing was registered for 45 s.
It now reports no priority until its tables exist, and later took over with a pause of 0.2 s. Making it unelectable in Raft was not chosen, because a recovering peer treats an unelectable one specially.

## Sites 10 ms apart, at 200,000/s

The unanswered requests did not recur. Each run ended with a power loss of all operators, 20 s into an epoch.

| Commit | p99; the echo's | Site's gap | Refused | Longest wait of a maker | Rejoin | Gap of the power loss |
| --- | --- | --- | --- | --- | --- | --- |
| cf74ca9e, first attempt | 55; 48 ms | 330 ms | 34 | 2.1 s | 15 s | 11.7 s |
| 8fcf153c | 65; 55 ms | 171 ms | 36 | 2.1 s | 16 s | 9.3 s |

## Upgrades

[The page](../docs/scale.md#upgrade-from-b9a7f895) has both runs; the one at 800,000/s was the first attempt. They were separate from the site losses, because b9a7f895 has no sites. They had 100,000 sessions, so that 12 gateways held them all during the restarts.
The second of the handoff had 167,000 and 262,000 refusals. At 1,000,000/s two new operators replayed only 1.2 to 1.4 million/s, and one had not caught up when the run ended. Both logged
`CRITICAL: a checkpoint is registered for epoch=8, which this operator has not reached`, although they only lagged.

The previous figures are in [thirty machines](scale-30-machines.md).
