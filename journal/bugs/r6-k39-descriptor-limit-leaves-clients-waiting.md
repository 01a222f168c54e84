# At a gateway's limit of open files, new clients wait without an answer

State: open.

The wait is fixed. The two requests without an outcome were not reproduced.

**Found by** a model, in [a benchmark that lost a site](../failure-detector.md).

**How it shows.** The two surviving gateways reached their limit of 20,000 descriptors. Some sessions waited in the accept queues, and two requests had no outcome at the end of the run.

**Cause.** `Acceptor` stops accepting at the limit, so a client learns nothing until its own timeout. Why the two requests got no outcome is not established.

**Fix.** `Acceptor` takes the connection with a reserved descriptor and closes it, so the client tries the next gateway at once.

**Test.** `EpollNetworkTest.closesAConnectionAtTheLimitOfOpenFiles`.
