# clients-04: a connection that does not read exhausts a server's heap

State: fixed.

Found by an independent model tester, and by a model's code review (its findings 1 and 4).

**How it showed.** One anonymous WebSocket sent pings and read nothing, and the gateway ended with `OutOfMemoryError`.
Requests with an unsupported `Expect` header added gigabytes to a gateway, and to an operator through its status port.

**Cause.** The output limit was a water mark that only our own handlers checked. Netty's handlers write pongs and the
statuses 100, 413 and 417 without it.

**Fix.** `ServerChannels` puts an `OutputLimiter` into every connection of the web, status, registry and mirror ports. All
encoded messages pass it, whoever writes them. It closes a connection that is over its limit. The console's server writes with
blocking calls, so its memory was bounded, but three clients that stalled held all its threads; each now has 10 s.

**Wrong guesses.** Closing an unwritable channel is not enough. A pong has 2 bytes but holds about 180 bytes of heap, so a limit of
1 MiB allows tens of MiB for each of 3,000 connections. So a message counts as at least 256 bytes, and a port has a total
of 256 MiB, above which the connections that have held over 64 KiB for the longest are closed. The first version only checked a connection at its own next write, so
each could still hold one large response. Clearing `autoRead` does not work either: Netty's decoders request
more input by themselves.

**Cost.** One listener and two atomic additions for each write; not measured. While a port is over its total, a reader that is
64 KiB behind is closed.

**Tests.** `HttpPipelineTest.closesAWebSocketThatDoesNotReadItsPongs`,
`TelemetryServerTest.closesAConnectionThatDoesNotReadTheRepliesToItsExpectations` and `OutputLimiterTest`.
