# kb28: many anonymous addresses can take all connections of a public port

State: fixed.

This was a documented limit.

**How it showed.** Once as many addresses as the port has connections held one each, a client from any other address was refused before it could
authenticate. Idle connections sufficed.

**Cause.** `SourceQuota` evicted only from a source that held at least two more connections than the new one's source.

**Fix.** The first connection of an address replaces a random one that has not authenticated. So holding connections locks nobody out.

**Failed attempt.** The first version replaced the oldest. [An earlier entry](../anonymous-clients.md) had rejected that: in a login storm from more addresses than the quota has room for,
the oldest is the one about to finish.

A rule that spared a key's connections while anonymous ones filled half the port was removed again: see [found-web-02](found-web-02-full-port-refuses-second-connection.md).

**What no quota can prevent.** Before a client authenticates, a server can tell it from others only by its address. Many addresses that together open connections faster
than the port can do handshakes compete with it on equal terms. That needs filtering in front of the server, as the manual says.

**Cost.** On a full web port, a new address closes an anonymous connection, which may be a legitimate subscriber of market streams.

**Tests.** `ConnectionQuotaTest` and `SourceQuotaTest`. They test the quota, without sockets.
