# The shape of the system

Decided before any code, from the hardware figures in the starting design. None of these has a measured alternative
unless it says so.

## Agents on an injected network

Problem: the simulator has to run production logic, and the order path cannot afford callbacks across threads.
Options: a sans-IO core per server with a separate threaded shell, or agents (`doWork()`) that take `Network`, clocks and
volumes by constructor. The first leaves the rings and the thread hand-offs, where ordering bugs live, untested. Chose
agents: the simulator steps the very same objects, the SDK included, and only `AgentLoop` and the sockets differ.

## The result stream does not resume

The starting design has a gateway resume its output stream from any operator. But a gateway must resend what is
unanswered after a failover anyway, and the engine must keep results for resends anyway. So results need no second
mechanism: a resend re-emits the stored result. Only feeds resume, from followers.

Result storage, two options. A global ring of the last N results is cheapest, but 4 million results are 1.3 s at
3 million/s, after which a resend could not be answered. Chose per-session results kept until the client confirms them
(at most 16,384). It costs two bytes a frame, and the records are reused while they are still in cache.

## Gateways keep no books

A conflated feed from gateway-side books needs about 1.2 million levels in every shard, and a consistent way to load
them. A top-N query to a follower per market and interval needs neither.

## API secrets derive from one master secret

The log and snapshots must hold no secret, 40,300 logins must be cheap, and the Binance dialect needs HMAC with a secret
that the server knows. Public keys in the state satisfy only the first. Chose `secret = HMAC(master, keyId)`, with the
master on gateways. The cost: a leaked gateway exposes every API secret, though not the administrator's signing key.

## A 4-byte SBE header

The log budget is about 40 bytes a message. The standard 8-byte header would be a fifth of it. Varints would save about
10 bytes more but need a second encoding of every command; not tried.

## Connection numbers in the SDK

First idea: Unix microseconds at every login. Wrong: if another process takes the slot and uses sequence numbers 11 and
12, the first process would reconnect with a later time, resend its own 11 and 12, and receive the other's results as
its own. Now only a first login uses the time, and each reconnect adds one, so a displaced client is told that it is
stale and stops.
