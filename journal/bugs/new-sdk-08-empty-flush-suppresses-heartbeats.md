# new-sdk-08: a session with a full window sends no heartbeats

State: fixed.

A lead of an independent model tester, reproduced in a unit test. It may explain why a gateway once closed a connection after a 12 s pause of a majority.

**How it showed.** A session whose window was full of unknown outcomes, and whose program kept submitting, sent no frame for 11 s. A gateway closes a connection
after 15 s of that, which starts cancel-on-disconnect.

**Cause.** Each `submit` scheduled a flush, and each flush counted as a send although it wrote nothing.

**Fix.** The SDK sends a heartbeat every 5 s, whatever else it sends.

**Cost.** One more frame in 5 s on a busy connection.

**Test.** `OutageTest.sendsHeartbeatsWhileItsRequestsCannotBeSent`.
