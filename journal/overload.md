# Overload and expensive accounts

## Short queues
The release refused only after 500 ms of queueing, so at 2,000,000/s accepted orders waited 540 ms.

A lower delay threshold would refuse after every failover, and with a slow disk, where refusing does not help. A fixed
window of requests would fill in any stall. The gateway instead looks for a queue that is long and grows while results
arrive. It then admits an account's orders while they hold less than four times the queue's free space, so the heaviest
accounts are refused first without any list of accounts.

At 2,000,000/s offered for 5 s, p99 was 40 ms with 9% refused on a quiet host, and 62 to 97 ms with 12 to 29% refused in
five runs with steal. Without a [feed shard](market-data-tier.md) it stayed at 516 and 647 ms, so this rule alone is not
enough.

The first version needed growth for only 75 ms. On 29 machines with a jittery network, 0.18% of 200,000 messages/s were
then refused. Its three intervals now each last as long as a full queue, from 25 to 100 ms, which changes nothing above
655,000/s. On 53 machines that version also refused 10% at 600,000/s, because it counted everything above the lowest latency as
queue. The limit now allows for the peak latency of the last two seconds without overload, up to 250 ms. Both changes have
only unit tests, and the figures above precede them.

## Charging for work
Rate limits counted requests, but one order can examine 512 others and one read can return 1,000. Match steps and reply
bytes are now charged when the answer arrives. A burst would be admitted before its first answer, so each account also
has a small window, beyond which it is paced. Reads wait instead of being refused, because a refusal in the middle of a
paged read restarts it.

One account sent about 400 orders a second while others sent bursts within their rate limits. Two alternated runs, on a
loaded machine:

| Other traffic | Its p99 on the release | Now |
| --- | --- | --- |
| None | 12.7, 3.8 ms | 17.0, 17.1 ms |
| 1,000 reads a second of 990 open orders | 190, 84 ms | 12.4, 8.2 ms |
| Four accounts with 1,000 unfillable FOK orders a second each | 198, 156 ms | 11.4, 10.8 ms |

None of its orders was refused. Why the first row is now slower than the others was not traced.
The FOK row includes the engine's step budgets. The price is that an account with the default
limit reads 4 MB/s at most.

### The cases on real processes
Three operators and two gateways on an otherwise idle machine, 5.1 million one-lot asks, default limits, one run. Each case
lasted 6 s. Four other accounts sent 2,000 orders a second through the same gateway, open loop, and a fifth read its
balance over REST. None of their requests was refused, and the term did not change. Times are in ms.

| Other traffic, each second | Orders: p99 | Maximum | REST: p99 |
| --- | --- | --- | --- |
| None | 3.2 | 8 | 5.0 |
| Ten accounts each send 1,000 IOC orders of 512 lots | 4.4 | 22 | 6.5 |
| The same in frames of 250 | 4.5 | 32 | 6.0 |
| Four accounts each send 1,000 unfillable FOK orders | 3.2 | 7 | 5.1 |
| 1,000 reads of 1,000 open orders | 3.4 | 9 | 4.5 |
| 1,000 stops each from a funded account and an empty one | 3.1 | 7 | 2.9 |
| A mass cancel of 100,000 best asks, once | 2.0 | 7 | 2.2 |
| 900 orders of a key that opened 1,000 user data sockets | 4.0 | 8 | 4.6 |
| 120 trades, with 1,000 sockets on ten market streams each | 3.5 | 8 | 4.2 |

The first row is three times a quiet host's p99, which flatters the ratios. The sweeps' first burst is admitted before any of
it is charged, hence their maximum. On operators that had never matched an order, and on a loaded machine, it stalled the
others for 138 ms.

## Reconnect storms
80% of 40,300 sessions reconnected within 1.5 s at 200,000/s, on one machine:

| Version | Steal | All back after | Other disconnects | Refused | Unaffected p99 | Generator's send lag, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Release | 104 s | 7.2 s | 2 | 1.8% | 1.2 s | 0.8 s |
| Logins on feed shards | 1 s | 5.9 s | 0 | 0.006% | 1.4 s | 1.0 s |
| Also the three changes below | 63 s | 9.2 s | 0 | 3.8% | 2.2 s | 2.7 s |

Most of the delay arises before a message leaves the generator, whose threads each reconnect 4,000 sessions. The servers'
share needs separate machines. Two guesses had no support in the profiles: a slow `connect` among ports in TIME_WAIT, and
the audit of a large maker's orders. The generator now sends a real reset all the same. A profile did show event loops
waiting up to 56 ms for a lock of the handshake pool, which is gone, and a poll now releases only a few closed sockets.
Neither change has a measured gain.

### The shared CPUs
Scheduler statistics by thread showed that handshakes and the compilers saturate the seven CPUs that no thread of the order
path has claimed. [Placement](cpu-placement.md) answered saturation by making the polling threads give their CPUs back, load
threads first. Each then shared its process's CPU time with four handshake threads. That this caused the send lag is
inferred from the code. Now only a busy thread without a CPU causes a release. Connects and closes also moved off the polling
threads, where they had taken 14% of a load thread's time in the storm, and clients get two handshake threads in place of four.

One run with these changes had 67 s of steal, and a p99 of 7.4 ms before the storm. Over a phase of 14 s, the unaffected p99
was 44 ms and the send lag 21 ms. But the sessions were back only after 18 s, and their orders were cancelled after 4.4 s:

| Suspected cause | Change |
| --- | --- |
| The generator's resets waited for the closing thread, which had little CPU | A reset closes its socket at once |
| Clients started all their handshakes. A gateway queued each one's last step behind all first steps, so they timed out or exceeded its quota of anonymous connections | A thread has at most 64 unfinished connects to an address, and the step that finishes a handshake goes first |
| 32,000 handshakes took 35 s of CPU | The next section |

With the first two, a run on a machine with a load average of 50 had all sessions back after 9.7 s. Its load threads had no
CPUs of their own: the unaffected p99 was 154 ms, against 99 ms before the storm, and orders were cancelled after 8.9 s. The
generator's timers, which stage the resets, now get a share of each duty cycle.

Not built: handshakes in the idle time of the polling threads, which is plentiful in a storm. A flood of connections would
then add a step of 0.2 ms to everyone's orders.

### The cost of a handshake
CPU time of the handshake threads for one connection, in µs, over two windows of 8,000 on a loaded machine:

| Version | Client | Server |
| --- | --- | --- |
| The library's defaults | 636, 647 | 384, 398 |
| No compression of the certificate; the client caches the validation of its chain | 512, 557 | 350, 348 |
| Also X25519 in place of its hybrid with ML-KEM | 296, 322 | 223, 223 |

The last row gives up protection of the SDK's recorded traffic against a future quantum computer. That traffic holds no
secret key, because a login answers a challenge. Links to operators keep the hybrid, and a gateway still accepts it from
other clients. Session resumption was not built: it keeps the key exchange, and saves only the signature, a tenth of the profile.

## The limit of one machine
At 1,200,000/s, system calls for sockets took 46% of a load thread and 56% of a shard, and no Java method over 3%. A maker's
frames share a write when the thread is behind. Those of 40,000 traders rarely do, and at 2,000,000/s they are 25,000 a
second for each of eight threads. On loopback a write also runs the receiver's TCP code, which is over half of its cost.

With the CPUs kept, a profiler attached and 33 s of steal, p99 was 116 ms at 1,200,000/s and 258 ms at 2,000,000/s offered,
with send lags of 15 and 202 ms. Huge pages for the generator's heap and for `malloc` changed no share of the profile.
