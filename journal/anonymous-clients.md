# Anonymous clients, and the master secret

The [review](review.md) found that a client without a key could use up a gateway's descriptors, the web API's thread, the
administrator's read budget and the registry's upload permits. Nothing here was chosen by a measurement, except where a
figure is given.

## Limits by address

| Option | Verdict |
| --- | --- |
| A fixed number of connections for each address | Rejected. A proxy or a load generator holds 10,000 at one gateway, and a limit above that protects nothing |
| The same, with a list of trusted addresses | Rejected. The default would break a proxy, and the list is one more thing to get wrong |
| Evict the oldest unauthenticated connection | Rejected. In a login storm the oldest is the one about to finish, so nobody finishes |
| A pool in which the largest holder gives way to others and never to itself | Chosen. One address can use everything, and no address can lock another out |

`SourceQuota` is that pool, for connections at three kinds of port and for web streams. A connection leaves its address's
count when it authenticates, so the clients of a proxy are not evicted together. Anonymous web calls follow the same idea
in one-second windows. The registry refuses nothing for rate: it runs one request of each source at a time, which needs
no new error code. It moved from the JDK's HTTP server to Netty, because that server has no hook at accept or close.

## A key for public data

A second genesis key would have changed the engine, the reference engine, the fixtures and every key id in the manual,
and its budget would still be an account's. Key 0 exists only in the gateway: whoever holds the master secret can derive
it, and its login is not logged.

A cache of depth was the review's suggestion, but a cached read can miss an acknowledged order (P4). Callers that arrive
during one read share the next instead, so a market costs at most one read for each round trip.

## Depth

A least interval for each subscription is not enough, because a shard made one query a market with the deepest level
count at the shortest interval: one subscriber with 1 level at 20 ms and another with 1,000 at 500 ms gave 1,000 at 20 ms.
Each tier now has its own query.

## Rotating the master secret

Gateways accept the keys of two secrets during a rotation. Reloading the files in a running gateway was considered. It
would have to find and end the sessions, streams and cached credentials of the retired secret; a rolling restart ends
them all, and draining already exists. A version inside the key id would have changed the replicated state.

A rotation does not undo the leak of a gateway's whole directory, because its certificate lets its holder log in as any
key at an operator. That needs [revocation](#revoking-a-certificate).

## Status ports

The JDK's HTTP server took 4,096 connections from anyone, which locked out `/health` and used descriptors that a gateway
needs for sessions. It has no hook at accept, so the status port moved to Netty and the same `SourceQuota`, with 200
connections. `telemetry` now depends on `transport`. A connection that pipelines requests is closed, because one read can
hold a thousand requests for `/metrics`, and no monitoring client pipelines.

## Floods of handshakes

At the binary ports a handshake step waited behind all steps queued before it, up to a quarter of the open-file limit. The
pool now takes one step of each address in turn. One address alone still uses all threads, so a login storm from a proxy
is as fast as before.

At the web port a handshake runs on the thread of the established connections. Netty's executor for delegated tasks does
not help there: with BoringSSL it gets the signature only if the key is behind `OpenSslPrivateKeyMethod`, and never the
key exchange. Moving a channel to another loop after its handshake was rejected as fragile. New connections have a limit
for each second instead, shared between addresses like anonymous calls.

## Revoking a certificate

| Option | Verdict |
| --- | --- |
| Revocations in the replicated state | Rejected. A link must be checked before any state is available, and clients have none |
| Short-lived certificates | Rejected. They need the authority's key on line |
| A file of serial numbers beside `ca.pem` | Rejected. Every SDK call that takes `ca.pem` would need a second path, and a missing file would pass silently |
| An X.509 revocation list inside `ca.pem` | Chosen. PEM readers that want a certificate skip it, and OpenSSL can enforce it |

As with the master secret, a process reads the file only at its start, because the restart also ends the links that the
leaked certificate has open.
