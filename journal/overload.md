# Overload and expensive accounts

[Credit in the engine's time](admission-credit.md) has replaced the rules of the first two sections.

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

## One mechanism, and no refusal for a slowdown
Four rules refused orders for load: the one above, the gateway's delay limit of 500 ms, and the leader's limits of 4 and 16 MiB on its
backlog. At 1,000,000/s the leader refused new orders after a stall of 100 ms, and cancels after 400 ms. Its limits now only protect its memory.

The rule above took any growth with some results for overload, so a slowdown counted. It now needs results at three quarters of the previous
second's request rate, and a queue of 50 ms. That alone would leave the backlog of a 450 ms stall at 90% load for 4 s, so a queue that stays above its limit for
700 ms counts too. Under overload the limit allowed for the earlier peak latency, which kept admitted requests waiting for as long; it now allows for twice the lowest.

Rejected on paper: a token bucket at the best recent rate, because the capacity is known only while a queue stands; and a prediction of the
time to drain, which cannot tell a backlog from a disk that has become slow.

## Saturated threads
A shard makes about 30,000 socket writes a second, with their reads, on cold connections. At 2,000,000/s and on `margin-limit.toml`, traders need more than that.
A shard then read all its sockets in one duty cycle, of 17 to 100 ms at p99, and wrote a quarter of its answers. That had three effects:

- Its results took 34 to 200 ms although the leader verified in 2 to 25 ms. Overload control took that for the cluster's queue, and refused a third of `margin-limit.toml` with the engine 60% busy.
- The largest maker sends 430,000/s in a window of 16,384, which needs answers within 38 ms. Its SDK's queue filled, and refused cancels and orders alike. Those were the refused cancels.
- A frame with a refused part cost two writes.

A poll now serves 128 sockets, and the busy links in between. A refusal waits for the connection's next results, for at most 2 ms. The generator had the same fault on its sending
side: it made a write for each trader's message however far behind it was. It now serves traders in turn, with all that each has due.

Single runs of shortened phases on an idle 32-core machine, with half of the resting orders. The second column has all of this section and the previous one, but not yet the 50 ms.

| Figure | Before | After |
| --- | --- | --- |
| 3,000,000/s: cancels refused; p99; the generator's lag, p99 | 9.1%; 3.2 s; 2.3 s | None; 387 ms; 274 ms |
| Then: the first second with a p99 under 5 ms | The fifth | The second |
| 2,000,000/s: accepted; p99; lag | 1,105,000/s; 1.3 s; 199 ms | 1,310,000/s; 135 ms; 85 ms |
| `margin-limit.toml`: accepted; refused; p99; lag | 682,000/s; 32%; 6.8 s; 6.7 s, with 58 s of steal | 987,000/s; 1.2%; 356 ms; 213 ms |

The generator's change was not run alone; the lag is its part of the gain. At 2,000,000/s the engine is now the limit, 83 to 93% busy. On `margin-limit.toml` the shards answer in 8 ms, and the rest
is the wait for a turn at the sockets of 40,000 traders, on both sides. A third load thread in each worker starved the operators: leaders changed, and nothing was acknowledged for 4 s.

At 100,000/s in batches, on a busy machine, the servers took 32 and 37 µs of CPU time for each accepted order and 13 and 14 µs for each refused one. Of the latter, 8 µs are operators
that get no request, and the rest is the gateways, whose cost is mostly the socket's either way.

## Stalled disks
A gateway that could not sync for 300 ms sent its waiting sessions elsewhere, and after 800 ms closed its links. When all disks stall together, every
session then made a handshake and a login that could not finish, and some of those logins later ended the connections that were still in use. In the simulator a stall of 400 ms
moved every trader, and one of 750 ms or more disconnected some. The leader's status now says that its log is stalled, and the gateway's own wait does not count meanwhile.

Inferring that from the leader's position was rejected: an idle cluster's position stands still too. The fault `stall_disks` blocks the servers' writes in a hook. A control group's
throttle needs root, and can stall the file system's journal for every other process.

With the fix, `disk-stall.toml` at 15% of its size had no disconnect and no `NO_MAJORITY`, and resumed within 0.1 s of each stall. At 200,000/s with 15 s of steal, before the new
election rules, it had 3 disconnects and resumed within 1.65 s.

## Runs with heavy steal
One run each, with shortened phases. This build also had the new election rules and the engine's parallel windows, so no figure separates those from the steal.

| Workload | Steal | Result |
| --- | --- | --- |
| `disk-stall.toml` | 119 s | 101 disconnects, 22,657 `NO_MAJORITY`, resumed after up to 9.9 s |
| `storm.toml` with 16 million orders, and the leader killed 1 s into the storm | 215 s | 0.18% refused, all back after 18.4 s, unaffected p99 963 ms, orders cancelled after 6.8 s, 1,067 other disconnects |
| `growth.toml` at 3,000,000/s | 82 s | 797,000/s accepted, 21% of cancels refused, `NO_MAJORITY` with all operators up. The leader took 537 ms to verify |
| `margin-limit.toml` | 26 s | 982,000/s accepted, 1.6% refused, p99 737 ms |
| `reference.toml` with 100,000 traders and 1 million orders | 1 s | p99 4.0 ms, the generator's lag 0.55 ms |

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

### Reads and handshakes
Without CPU placement, 80% of the sessions were back after 5 s, but for 9 s more p99 stood at 111 ms and 23% of the phase was refused. That is the leader's queue of 8,192 reads at about 13 µs
each, which its engine ran between the orders; this is inferred from the figures. A shard now has 128 reads at the leader and 256 at a follower. The others wait in the shard, and share a query for the position.
The first version allowed 16 at the leader. Reads on `margin-limit.toml` then had a p99 of 3.5 s in place of 0.3 s, probably because a busy follower answers one query for 64 entries. 128 was not measured.

With placement, the handshake threads got 1.9 CPUs while 12 of them waited, beside 8 waiting compiler threads and 16 mostly idle polling threads. Logins ran at 2,500 a second. Every JVM's
safepoints wait for threads on those CPUs, which is the likely cause of pauses up to 290 ms. So the option that was rejected above is now built, for a queue of more than 8 steps only.
In the [one run since](#runs-with-heavy-steal), logins ran at 5,700 a second.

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

## Independent test (by a model)
The simulator reproduced the disconnects of the runs with heavy steal: the five stalls of `disk-stall.toml`, on operators with mean CPU waits of 70 to 150 ms, in eight runs.

| Fault | Fix | Gain |
| --- | --- | --- |
| A gateway abandoned a login that was 800 ms old at any silence of 300 ms, and reset the leader's link. The login then executed, and ended the connection in use | A silence that the leader's recent delays explain does not count | 217 disconnects, with the other fixes, became 22 |
| The SDK refused with `NO_MAJORITY` behind a full window unless it had evidence of slowness, as after a reconnect | Only a gateway's report names it, until the next result or login | Unit test only |
| Since a poll serves 128 sockets, the SDK took its own unread sockets for a silent gateway | Silence is measured in finished rounds | Unit test only |
| The wait before the leader's late report of a common stall counted against the gateway's disk until the stall's end | It does not count while the report lasts | Unit test only; none in the simulator |

Two wrong guesses were built and removed. A flag in `Hello` for a stalled log changed little (217 to 192), because the logins left before the leader reported the stall.
A report from followers that wait on a raised timeout changed as little (217 to 190).

`NO_MAJORITY` remains in 2 of the 8 runs, at 100 and 130 ms. The likely cause is that a slow leader still verifies earlier entries while a gateway's disk is stalled, so the stall looks like the gateway's own.

One run each on an idle 32-core machine, with these fixes and one engine thread while serving. They had less steal than the failing runs, so they do not separate the three causes.

| Workload | Steal | Result |
| --- | --- | --- |
| `disk-stall.toml` | 47 s | Every bound met, so no disconnect. No `NO_MAJORITY`, and 9 `NOT_CONNECTED` |
| `growth.toml` with 8 million orders and shortened phases | 7 s | 1,429,000/s accepted of 2,000,000 with a p99 of 116 ms, and 1,588,000/s of 3,000,000 with 358 ms. No `NO_MAJORITY` and no violation; nine bounds missed |

The changed tests are as strict. `refusesNothingForABriefSlowdown…` now allows no refusal up to 480 ms and demands one by 560 ms, which follows the new rule on both sides. The audit's session still records each lost
connection, and only its own reconnect delay has left the measured wait. Reads past the leader's window were checked on [real processes](failure-detector.md#independent-test-by-a-model).
