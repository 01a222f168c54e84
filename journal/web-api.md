# The web API

## On the SDK, over loopback

The API could have been a second front end inside the gateway shard. That saves a TLS hop, but puts JSON parsing on the
order path's thread and needs a second copy of the session logic. It is instead a client of the binary protocol.

## Reads that must not be stale (P4)

- Fill history is fed by a follower, so it lags the acknowledgment. `userTrades` first takes the position of a
  linearizable read, then waits for the feed's progress marker to pass it.
- Depth updates are differences between top-200 snapshots. A REST snapshot taken between two of them would be wrong for
  ever at any level that changed and changed back. So each REST snapshot is also published into the stream.

## Listen keys

First version: random, in memory, one hour, as Binance has them. The first upgrade under CCXT showed the flaw: an
upgrade restarts the gateways, and CCXT reconnects with the key that it has cached for 20 minutes, which the new process
would not know. They now derive from the API key. They no longer expire, which the docs state.

## Wrong guesses about CCXT

- Its `agent` option does not reach the HTTP client in 4.5.92. The authority has to come from `NODE_EXTRA_CA_CERTS`.
- WebSocket orders carry `returnRateLimits`, which the strict parameter check refused.

## Latency at 10,000 calls a second

`acceptance/web-load.js`, half REST and half WebSocket, three runs at 327839d on one 32-core machine. The target is a p99
within 2 ms of the binary protocol's, which should itself move by under 10%. It is missed.

| Run | REST p50 / p99, ms | WebSocket p50 / p99, ms | Binary p99 before / during, ms |
| --- | --- | --- | --- |
| 1 | 1.7 / 17.6 | 2.0 / 18.9 | 5.1 / 14.4 |
| 2 | 1.6 / 7.2 | 1.6 / 7.8 | 2.7 / 2.8 |
| 3 | 1.8 / 9.6 | 1.9 / 11.8 | 3.0 / 4.5 |

No call failed. The tool's set-up took longer than planned, so only 2, 9 and 6 of the 15 measured seconds overlapped the
binary load of 200,000/s (on 2 million orders); the rest overlapped the bench's final reads. The tail was not profiled.
Suspects: cold compiled code after a 10 s warm-up, the Node.js generator, and the blocking thread hand-offs.
