# One address keeps the accept queue of the web port full

State: fixed.

**Found by** a model tester.

**How it showed.** While one owner loaded the web thread and connected in 2,000 loops, another trader's new connections had no answer after 20 s.

**Cause.** The listener shared that thread, and Netty's epoll transport accepts one connection in each cycle. The limits of a source apply only after that.

**Fix.** The listener has a thread of its own.

**Failed attempt.** A higher `maxMessagesPerRead` changed nothing.

**Cost.** One thread. A handshake still runs on the web thread: at a load average of about 90 on 32 cores, the tester's 30 cancels all succeeded, but took about 3 s, on open connections too. The tester had measured 200 ms on those before the fix, and an earlier version of its script gave 5.6 s here.

**Test.** `ServerChannelsTest.acceptsConnectionsWhileTheirEventLoopIsBusy`.
