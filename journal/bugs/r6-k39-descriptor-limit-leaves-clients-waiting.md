# At a gateway's limit of open files, new clients wait without an answer

State: fixed.

**Found by** a model, in [a benchmark that lost a site](../failure-detector.md).

**How it shows.** The two surviving gateways reached their limit of 20,000 descriptors. Some sessions waited in the accept queues, and two requests had no outcome at the end of the run.

**Cause.** `Acceptor` stops accepting at the limit, so a client learns nothing until its own timeout. The load generator counts a request as unanswered until it has a final outcome, also after the SDK has reported it as unknown.
A request that was in flight at the lost gateway gets that outcome only at its session's next login, and no gateway had room for one. That fits the two requests, but the run did not show that they were reported as unknown.

**Fix.** `Acceptor` takes the connection with a reserved descriptor and closes it, so the client tries the next gateway at once.

**Tests.** `EpollNetworkTest.closesAConnectionAtTheLimitOfOpenFiles`. `FullGatewayTest` passed without a change to the SDK, with gateways that close a connection and with ones that leave it waiting:
a request in flight is unknown within 1 s, a later one is refused, and the result follows the next login, a minute later.
