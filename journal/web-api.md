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
