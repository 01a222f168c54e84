# The black-box audit

A model that had written none of the product wrote `bin/audit` from the requirements and `docs/`. The findings below are
model-labelled. It read Java source for the first documentation gap below, and after the audit was written, to plant bugs and
diagnose findings.

## Design choices

| Question | Options | Choice |
| --- | --- | --- |
| How to find a lost or repeated order | Client order ids; the account feed; order ids | Order ids, which are consecutive. A client order id makes the engine reject the second execution and so hides it, and feeds may have marked gaps |
| Power loss and disk faults | SIGKILL alone; ext4 on a loop device; FUSE; `LD_PRELOAD` | `LD_PRELOAD`, chosen without trying the others. A kill keeps the page cache, so it cannot find a missing sync; loop devices and FUSE need root. The price is that directory operations are never undone |
| Clock jumps | libfaketime; the same library | The same library: seven lines, and one dependency fewer. libfaketime was not tried |
| Ports | `--base-port 0`; a reserved block | A block below the ephemeral range. A stopped server's ephemeral port can be taken by any connection, and the relays must know a future cluster's ports |

## Findings

1. **A standby cluster never recovered from an outage** (liveness; fixed). Green was killed for 20 s, and blue pruned the
   entries that it needed. Green then asked for a snapshot at or after its own log's base index. Blue's snapshots have no
   index in green's log, so none qualified once green had pruned. The upgrade could only be restarted with a new
   generation. Now a request for a position beyond the loaded state accepts a snapshot of the source cluster, which
   continues from the log's base. The simulator's `UpgradeTest` has the case, and fails without the fix.
2. **The key files and the derivation of API secrets were undocumented**, so no administration client could be written
   from the docs. Added to `docs/protocol.md`. Everything else in the protocol and settlement pages was enough: the
   first run of the client passed.
3. **A restarted operator warms up the compiler before it joins**, and is out of the quorum meanwhile. On saturated cores
   with C1 a restart took 43 s. `-Dlucerna.warmup=false` skips it; the default is unchanged.
4. **`upgrade announce` without `--epoch` races with the epoch's end.** With 2 s epochs on an overloaded machine, the
   epoch had nearly always begun before the announcement was logged. Each such handoff aborted safely, but three clusters
   completed none in 120 s, which the audit reported. The audit now posts announcements two epochs ahead itself. The
   command is unchanged: with ten-minute epochs the race is rare, and a repeat succeeds.

## Planted bugs

| Patch | Found as |
| --- | --- |
| `acknowledge-before-sync` | P1: a result while two of three disks were stalled |
| `unsynced-log` | P1, in the same way |
| `resend-executed-twice` | P2: a withdrawn total above the sum of the acknowledged withdrawals |
| `vote-from-wiped-disk` | P12: a result while the only holder of acknowledged orders was down |
| `stale-read` | P4: a book page at position 52 after an acknowledgment at 57 |
| `double-payment` | P7: a wallet was paid 5.04 for proofs of 3.33 |
| `dropped-event` | P3: sequence 501 after 499 |

Two were missed at first:

- `stale-read`: the follower that served book pages never lagged. The scenario that cut one random link now cuts each
  follower's link in turn, and a quarter of the reads are book pages.
- `vote-from-wiped-disk`: the first patch had no effect, because a second check marked the disk as damaged. The corrected
  one was found as P2 only, so the scenario now also requires the wiped operator to be unhealthy. It wipes the gateways
  too, whose watermarks would otherwise mask the bug.

## Changes to the audit's own limits

- `handoff_max_lag_ms` is 250, not the default 50. It is a setting of the product, not a check: blue aborts a handoff when
  green lags more. On the overloaded machine green lagged by up to 188 ms at the boundary, so blue aborted before `SEAL`
  and the handoff's later steps did not run. The limit of P9 stays 1 s. Since 783965a the audit uses the default.
- The link cuts were for a time held for 0.7 s in place of up to 5 s, and the default run had 6 faults in place of 8. A
  model's review found both, and both are restored. The runs below from seed 21 on had the short cuts.

## Runs

All ran on a 32-core machine that other work kept at a load average of 75 to 300, unless stated.

| Run | Faults | Acknowledged | Time | Outcome |
| --- | --- | --- | --- | --- |
| Seeds 11-12, first version | 13 | | | Finding 1; then stopped |
| Seeds 11-14 | 85 | 602,128 | 749 s | Three timeouts of finding 4, whose clusters had no final checks |
| Seeds 21-24 | 132 | 898,824 | 508 s | Passed |
| Seeds 31-33 | 92 | 562,347 | 336 s | Passed |
| Seeds 51-53, `--scenario upgrade_cluster` | 24 | 342,453 | 159 s | Passed |
| Seeds 1-4 | 72 | 457,330 | 248 s | Passed |
| The default run with 6 faults, on two shared cores | 6 | 14,314 | 165 s | Passed |
| Seeds 41-42, `--timing` | 39 | 215,289 | 201 s | **Failed P10**: one answer took 1.07 s while a majority's disks were stalled |
| Seed 42, `--timing --scenario stall_majority`, to diagnose that; load average 25 to 75 | 12 | 38,861 | 92 s | Passed |

The gateway answers after 800 ms, so the P10 failure needs 270 ms of delay in the gateway or the client. The load average
was 115, which makes scheduling the likely cause, but that is not shown. Acknowledgment gaps in that run, in minority
faults and upgrades, were 27 to 359 ms. Runs without `--timing`, at a load average near 240, logged gaps of up to 5.1 s in
a minority fault and 2.2 s in an aborted upgrade. The time limits of P8 to P10 therefore still need a run on idle cores.

With an upgrade to five operators and a 100 ms election timeout, a run on two shared cores elected leaders without end.
That is why the defaults depend on the number of cores.

## The run after the first round's last code change

`TMPDIR=/dev/shm bin/audit --clusters 8 --faults 200` at 575eead, beside the test suite, with the long link cuts and
without `--timing`: 200 faults, 1,330,612 acknowledgments, no violation, in 454 s.

## The second round

A model that had written none of the product or the audit compared the audit with what the docs now promise. It added
checks of the observer key and of the registry's body limits. Early checkpoints had never run on real processes under
faults, because the default replay limit exceeds a 2 s epoch of this load; half the seeds now lower it. The rotation of
the master secret and REST orders stay outside the audit, and `docs/guarantees.md` says so.

The recorded files of `RecordedDataTest` were not regenerated. No stored format has changed since they were written, and
this build replays them to their digest, which is the stronger evidence.

All runs were without `--timing`, with their files in memory.

| Run | Conditions | Faults | Acknowledged | Outcome |
| --- | --- | --- | --- | --- |
| Seed 3, trying the new checks, twice | Three cores at a load average over 70 | 1 each | | The first was stopped. The second **failed P8**: green's JVMs wrote no log line in 120 s |
| The same | 26 shared cores | 6 | 64,598 | Passed |
| `--clusters 8 --faults 200` at bccb8e7 | Beside the test suite and a simulator sweep, load average up to 386 | 179 | 1,284,970 | **Failed**: six clusters passed, and two ended before their final checks |
| The same at 2cfd2ee, after both fixes below | 26 cores, so the audit chose 300 requests a second and a 400 ms election timeout | 200 | 737,506 | Passed in 534 s, with 17 completed and 8 aborted upgrades and 8 early checkpoints |

- **Seed 3: no `upgrade announce` succeeded in 120 s.** Each operator had seen 178 to 267 elections. Of ten tries, one
  could not reach the registry and eight were refused because green was not seen to be ready. The last was refused as
  stale, since its epoch had been registered while the command ran. The command now repeats that for a later epoch
  (3761300). Elections without end on starved cores remain: the election timeout does not adapt.
- **Seed 8 hung in the audit's own relay**, which blocked in `accept` after an event of a closed stream reached a new
  listener with the same descriptor. The listeners no longer block.

The repeat had lighter settings than the failed run, so it does not show that the first failure is gone under that load.

`lucerna simulate --seed 9000000 --count 4000 --threads 6` at bccb8e7 was stopped after 2,898 seeds, of which none failed.

## The audit after the third round

At a001001, the last change of the code, on 32 otherwise idle cores: 200 faults on 8 clusters in 403 s, 1,500,517
acknowledgments and no violation, at the first attempt. It ran at 1,000 requests a second and a 100 ms election timeout, the
settings under which the second round's first run had failed beside a build.

The handoff matrix with `--timing`, on 8 clusters, then failed P9 once: 1,181 ms when blue's leader was killed at green's
report. Its log shows 300 ms from `SEAL` on blue to `SEAL` on all of green, 280 ms more until the kill, 250 ms for the election
and 310 ms from there to the gateways' switch. Undisturbed handoffs took 136 to 464 ms in that run, against 31 ms with 3
clusters, where the same case took 251 ms. I took the cause to be the 90 JVMs on 32 cores, and changed neither the system nor
the test; the 8-cluster run was not repeated. The snapshots of the handoff epoch are saved during these steps and compete with
them. Holding them back until `COMMIT` was not tried.

## The audit of rules version 3

A model that had written none of the product compared the manual with the audit again. The audit had no REST order, no history
read during a fault, and no fault of the archive alone, and now has all three. New planted bugs: `release-before-commit` (P1),
`rest-retry-executed-twice` (P2) and `stale-history-read` (P4). Other work kept the load average at 35 to 190.

| Finding | Found by | Fix |
| --- | --- | --- |
| A REST retry with equal terms got the final error -4116 whenever the read of its original was refused | The REST clients, in two of three clusters within two minutes | It is -1007 unless the read succeeds or the key may not read |
| A burst had no answer for 1.2 s (P10). The gateway paced it, and its 800 ms start when it reads a request | Simulator seed 500413 | The SDK reports every sent request as unknown after 900 ms, and still replaces a silent gateway. This replaces a rule for resends alone |
| A leader whose link was capped at 20 to 36 kB/s never completed its handover: gaps of 1.1 to 1.7 s (P8) | Seeds 501522, 502116, 502128, 503411, 503778 and 504045 of `SINGLE_FAULTS` | Below |
| A restarted operator found its port taken. The port was one that the launcher reserves, and the audit divided the ports into other blocks | Seed 104, beside system tests | The audit uses the same blocks |
| Four clusters of the audit took 75 GB, and the kernel killed two processes. Without `-Xms`, ZGC allocates 1/64 of the memory in each JVM | The first run | `-Xms128m` |

Steps for the capped leader, with the seeds that passed:

| Change | Result |
| --- | --- |
| Decide sooner when the delay is long | Seed 501522 still failed |
| Also send the notice right behind the last entry | The same. I had assumed one queue for the host, but each connection has its own |
| Only send the notice on the control link after one timeout | 0 of 6: heartbeats every 10 ms had congested that link too |
| That, the earlier decision, and at most 4 unanswered heartbeats | 5 of 6. With every operator capped, successors one entry short lost elections: 5 terms for 3 handovers |
| Also wait for a successor that will catch up within 7 timeouts, and at most 2 heartbeats | 6 of 6, gaps of at most 711 ms; 2 terms with every operator capped |

| Run, without `--timing` | Faults | Acknowledged | Outcome |
| --- | --- | --- | --- |
| Seeds 101-103 | 22 | 234,813 | The REST finding in two clusters |
| Seeds 102-103, after its fix | 48 | 448,412 | **Seed 102 completed no handoff in 120 s**, and so had no final checks. At a load average of 180 green lagged by 600 to 800 ms, or the announcement came too late, and blue aborted each attempt as documented |
| Seeds 102-104, after the fixes of the product | 72 | 643,547 | Two clusters passed in 488 s. Seed 104 ended at the taken port, without final checks |

The simulator ran 2,301 seeds from 500000 before these fixes, and 5 failed; seed 500112 had been fixed already. After them,
3,000 seeds from 510000 passed.

## The long audit of rules version 3
`bin/audit --clusters 8 --faults 200` on c73c2a5, with the production JVM options and without `--timing`, beside the other
checks at a load average of up to 200: 205 faults, 2,082,503 acknowledgments and no violation, in 553 s, at the first attempt.

## After the bounds of the true time, the faster start and the control link

Six exchanges at once, without `--timing`, beside other work. Both runs were first attempts.

| Commit | Faults | Acknowledged | Violations |
| --- | --- | --- | --- |
| 8c522a9 | 120 | 1,131,111 | 0 |
| 3c60a04, `--seed 501` | 204 | 1,908,368 | 0 |

## Review of the session-scope check (model-labelled)

The protected maker adds an account and loosens no check. Its check failed in both runs with a changed client: without the session scope as P2, because the other session's order was cancelled,
and without cancel-on-disconnect as P8, because its quotes never ended. The second failure needs an open quote at the end, since no check requires `session_cancels` above 0.
