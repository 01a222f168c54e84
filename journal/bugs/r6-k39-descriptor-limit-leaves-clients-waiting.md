# At a gateway's limit of open files, new clients wait without an answer

State: open.

**Found by** a model, in [a benchmark that lost a site](../failure-detector.md).

**How it shows.** The two surviving gateways reached their limit of 20,000 descriptors. Some sessions waited in the accept queues, and two requests had no outcome at the end of the run.

**Cause.** `Acceptor` stops accepting at the limit, so a client learns nothing until its own timeout. Why the two requests got no outcome is not established.

**Design considered, and not built.** Accept the connection with a reserved descriptor and close it, so that the client tries the next gateway at once.

**Test.** None. The limit belongs to the process, so a test needs a gateway of its own.
