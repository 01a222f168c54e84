# Code review

A model read storage, transport, registry, consensus, operator, gateway, client and web API against the design and the
promises, and the engine's sessions, queries, ledger and copy-on-write store. The findings are model-labelled. The
trading rules were left to the differential tests. No finding loses acknowledged data or pays twice.

## Fixed

Each has a test that failed before the fix, unless its row says otherwise.

| Finding | Effect | Fix | Test |
| --- | --- | --- | --- |
| Resends were exempt from rate limits and admission, and a client picks its own last sequence number | One account could fill a shard's queue and the log | A budget for resends; beyond it the gateway stops reading the connection | `ThrottleTest` |
| Subscribes shared the read budget and were `REJECTED` beyond it | After a burst of reads, such as book pages, the SDK dropped the subscription and a watched book stopped updating | Subscribes use the resend budget, so they are delayed | `ThrottleTest` |
| The feed agent served any number of replays, of up to 131,072 records each, per 256 published slots | Repeated resumes could fill the pipeline and stop a follower's engine | After 4,096 replayed records the link is not read until the pipeline is empty | `FeedAgentTest` |
| Only a scheduled epoch end freed log space | `DISK_FULL` for up to ten minutes. A single-order frame takes about 70 bytes, so 200,000/s of them exceed the default budget | The epoch ends early | `KnownFailuresTest` |
| A gateway decoded frames of operators and relays without checking lengths | A malformed frame stopped the gateway | `MessageLengths`, and `Frame` on the relay port | `LinkFuzzTest` |
| Green did not check the version, kind and payload length of an imported entry | The process stopped, or logged an entry that nobody can execute | It closes the link | `ImportStreamTest` |
| A follower read an entry header beyond the end of an append request | An exception other than the one that closes the link | A length check | `ReplicationTest` |
| The status port had two threads and no timeout | Two stalled connections blocked `/health` and `/metrics` | Virtual threads and the registry's timeouts | `TelemetryServerTest` |
| Client and internal TLS handshakes shared one queue | A burst of logins could delay the link to a leader | Two pools | None: found by reading |

Refusing excess resends was not an option, because a refusal promises that the request never took effect. Closing the
connection would lose the results in flight and could repeat without progress. The early epoch end was first planned at
a third of the budget, which the reference load reaches in every ten-minute epoch (5 GB of 7.5); it now also requires
that under 25% is free.

## Fixed later

These were found by reading. Their tests were written with the fixes, and were not run against the old code.
[Anonymous clients](anonymous-clients.md) has the options.

| Finding | Fix | Test |
| --- | --- | --- |
| No port limited connections or requests by source address | Fair shares of unauthenticated connections at the client, internal, web and registry ports, of web streams and anonymous calls, and of the registry's execution | `SourceQuotaTest`, `EpollNetworkTest`, `WebApiTest`, `RegistryServerTest` |
| Anonymous web reads and subscribes used the administrator's key and the orders' thread | The observer key, which has no account; a thread for public data; concurrent depth reads are shared | `ObserverTest`, `WebApiTest` |
| A depth subscription could ask for 1,000 levels every 20 ms in every market | Three tiers with their own least intervals and queries, and a budget for each account | `FeedTest` |
| Stalled anonymous uploads held the registry's four permits for large bodies | Bodies are read without a thread or a permit, and a large one needs a certificate | `RegistryServerTest` |
| Registry clients checked the host name and not the certificate's role | `RegistryTrustManager` | `RegistryServerTest` |
| Status ports had no limit by address; one address's handshakes delayed all logins; a certificate could not be revoked | The same fair shares; a queue for each address; a revocation list in `ca.pem` | `TelemetryServerTest`, `RoundRobinExecutorTest`, `KeyRunbookTest` |
| A timer's thread could run a web call's next stage | Timeouts are tasks of the session thread | None: no other thread is involved any more |
| `BookSynchronizer` repeated a refused page at once | It waits 50 ms | `AsyncSessionTest` |
| An `Error` on the SDK's thread left futures pending, as did closing the thread | Every request gets its outcome: unknown if it was sent, refused otherwise | `SessionThreadTest` |
| The SDK trusted the lengths in a gateway's frames, and a gateway those in the engine's replies and events | `MessageLengths`, which both use; a malformed frame costs the link | `MessageLengthsTest`, `FeedTest`, `AsyncSessionTest` |

Two more were found by measuring, in [the web API](web-api.md) and [single calls](single-calls.md): calls that waited for
a login started in reverse order, and a list of open orders could exhaust a gateway's heap.

## Not fixed

| Finding | Why it stays |
| --- | --- |
| A checkpoint whose withdrawal leaves exceed 64 MiB of JSON, about a million accounts, cannot be registered | It needs a binary or incremental upload |

## Checked without a finding

- The pipeline's cursors, the log's tail cache and the agent loop's wake-up pair each release store with an acquire load
  or a full fence. The copy-on-write reader is a sequence lock with the right fences.
- Files are created, renamed and deleted with a directory sync. Recycled segments cannot validate.
- The registry answers after a synced commit, and pays a proof's total less what it has paid.
- Mutated log files (500), engine batches (over 5,000), state chunks (1,000), snapshot files (3,000) and registry
  requests (4,000) found nothing.
- 104 variants of `lucerna.toml`, a cluster file, `settings.toml` and a workload (encodings, line ends, spacing, quoting)
  gave no misread and no crash. One message named a Jackson option and now names the expected type.

## The second review

Another model read the changes to the servers and the SDK from 4b2dc9e to 3761300. The findings are model-labelled, and
were found by reading.

| Finding | Effect | Fix | Test |
| --- | --- | --- | --- |
| A listener's exception left `EventChannel` in the middle of a batch, and the session thread carried on | The frames of other web sessions were lost, and after 15 such exceptions the web API stopped | The exception closes only its own link | `InProcessNetworkTest` |
| A closed connection left its request in the registry's queue | The queue had no bound | The request is removed | `RegistryServerTest` |
| CPU placement needs `gettid`, which glibc has only from 2.30 | On an older system every server with 8 CPUs stopped at its start | The id is read from `/proc/thread-self` | `CpuPlacementTest` |
| Only the leader knew that it had postponed `SEAL` | After a failover the handoff and the checkpoint came an epoch late | The next leader ends the epoch | The simulator's `UpgradeTest` |

It found nothing in these:

- The commit witnesses, retirement and early checkpoints.
- The wake-ups and memory ordering of `EventChannel`, and the bounds of `OffloadedNetwork`.
- Result blocks under an open frozen view, the parallel restore, the deleveraging heap's stale entries, and prefetching
  of uncommitted batches.
- The observer key, which has no scope although its account id is the insurance fund's, and a crash at each step of a
  master secret rotation.

## The third review

Another model read the changes from a0648bb to c58a1a7. The findings are model-labelled. None loses acknowledged data.

| Finding | Effect | Fix | Test |
| --- | --- | --- | --- |
| Each save of the leader renewed a lagging operator's wait for a certificate | If the certificate needed that operator and saves were under 10 s apart, it never loaded a state: no checkpoint, no withdrawal and no pruning. In the simulator, with 2 s and 8 s epochs, it still waited after 90 s | Only the awaited save renews the wait, which has a limit and never resumes. The same runs now catch up within 20 s | `CatchUpTargetTest` |
| `executeBatch` threw `Refused` when a part of the batch had executed | A gateway admits cancellations and reduce-only orders apart from other orders. A caller who sent the batch again, as documented, would execute that part twice | `IncompleteBatch`, with each command's outcome | `ExchangeClientTest` |
| Three limits in `docs/guarantees.md` no longer existed, and the growing election timeout was missing | | Rewritten | |
| The registry holds each large upload in its heap, with no limit in total | With 2^22 leaves and 1 GiB, 3 and 5 concurrent uploads passed, the 5 in up to 37 s on busy cores. 10 stopped the process with an `OutOfMemoryError` | A heap of 2 GiB. There is still no limit in total | None; the 10 uploads were not repeated |

Limits of the earlier reviews:

| Limit | State |
| --- | --- |
| A checkpoint with over a million withdrawing accounts, under "Not fixed" | Closed: `RegistryServerTest` registers and pays one in which all 2^22 account ids have withdrawn |
| Status ports without a limit by address; one address that fills the handshake queue | Closed, and moved to "Fixed later" |

It found nothing in these:

- The election timeout. No safety rule depends on it, and only delays that have ended raise it.
- Resubmission. It needs a refusal or `EXPIRED` for every command, and an unknown outcome is never repeated.
- Drafts. A state is installed only from a certified manifest whose hashes equal those of the decoded chunks, and the file is
  synced before it counts as a snapshot. The leader withholds no entry from a voter.
- The packed leaves and the partly stored Merkle tree; the root is checked in the transaction that registers it.
- Revocation. The list's signature is verified, and every server and SDK trust manager applies it.
- The idle loop's wake-up, which is unchanged; only its timeout grows.
- The engine's prefetching stores, which write a zero that is already there; its output buffer, from which no encoder is kept
  across messages; and the copy threshold of each table. `SliceCounter` only delays a batch while others are outstanding.
- 1,200 simulator seeds from 920000 at 382b2d0, with 13,487 faults and 789 upgrades, and 1,159 from 910000 at 4c0f6ed.

CPU placement and the load generator were not read closely.
