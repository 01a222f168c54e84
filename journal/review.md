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
| A gateway decoded frames of operators and relays without checking lengths | A malformed frame stopped the gateway | `OperatorFrames`, and `Frame` on the relay port | `LinkFuzzTest` |
| Green did not check the version, kind and payload length of an imported entry | The process stopped, or logged an entry that nobody can execute | It closes the link | `ImportStreamTest` |
| A follower read an entry header beyond the end of an append request | An exception other than the one that closes the link | A length check | `ReplicationTest` |
| The status port had two threads and no timeout | Two stalled connections blocked `/health` and `/metrics` | Virtual threads and the registry's timeouts | `TelemetryServerTest` |
| Client and internal TLS handshakes shared one queue | A burst of logins could delay the link to a leader | Two pools | None: found by reading |

Refusing excess resends was not an option, because a refusal promises that the request never took effect. Closing the
connection would lose the results in flight and could repeat without progress. The early epoch end was first planned at
a third of the budget, which the reference load reaches in every ten-minute epoch (5 GB of 7.5); it now also requires
that under 25% is free.

## Not fixed

All were found by reading and have no test.

| Finding | Effect | Possible fix |
| --- | --- | --- |
| No port limits connections or requests by source address | Anonymous clients can occupy a gateway's descriptors until the handshake and login timeouts, or the web API's one session thread | Limits in a proxy or firewall |
| Anonymous web reads and subscribes use the administrator's key | Above 1,000 reads/s on a gateway, everyone's public REST reads and the administrator's reads get `RATE_LIMITED` | A key of its own, and a cache of depth |
| A depth subscription may ask for 1,000 levels every 20 ms in every market | One client can load a follower's engine and a shard; log entries keep priority | A least interval that grows with the levels |
| The registry reads four large bodies at a time, before it checks a signature | Stalled anonymous uploads delay a checkpoint of over 64 KiB by up to 30 s each | Client certificates for checkpoints |
| Registry clients check the host name and not the certificate's role | A gateway's certificate for the same host passes as the registry's | A trust manager that checks the role |
| `CompletableFuture.orTimeout` in the web API | If the timer fires just as the call completes, the timer's thread may run its next stage | Timeouts on the session thread |
| `BookSynchronizer` repeats a refused page at once | A rate-limited client retries once per round trip | A timer in the SDK |
| An `Error` on the SDK's thread ends it | Pending futures never complete | Fail them in the error handler |
| The SDK trusts the lengths in a gateway's frames, and a gateway those inside the engine's replies | The SDK logs an exception; a gateway stops on a malformed depth reply | Checks like `OperatorFrames` |

## Checked without a finding

- The pipeline's cursors, the log's tail cache and the agent loop's wake-up pair each release store with an acquire load
  or a full fence. The copy-on-write reader is a sequence lock with the right fences.
- Files are created, renamed and deleted with a directory sync. Recycled segments cannot validate.
- The registry answers after a synced commit, and pays a proof's total less what it has paid.
- Mutated log files (500), engine batches (over 5,000), state chunks (1,000), snapshot files (3,000) and registry
  requests (4,000) found nothing.
- 104 variants of `lucerna.toml`, a cluster file, `settings.toml` and a workload (encodings, line ends, spacing, quoting)
  gave no misread and no crash. One message named a Jackson option and now names the expected type.

## Follow-up

Two of the open findings were then closed without a test of their own. The web API's timeouts now fire on the session
thread. Public REST calls are limited to 500 a second at each gateway, half of the administrator's read budget; stream
subscriptions are not.
