# found-final-02: a replay to a slow listener makes the session drop a healthy gateway

State: fixed.

Found by an independent model tester.

**How it showed.** `watchAccount` resumed 130,000 events back, with a listener that took up to 300 µs for each. A mass cancel took 2.5 to 2.9 s, and the session
reconnected because "the gateway was silent for 0 ms".

**Cause.** The session read its socket no faster than its listener took the events, so the result waited behind the replay. The message gave the time since any frame, not since a reply.

**Fix.** Once a duty cycle has taken 10 ms, `EventBacklogs` queues the frames of `ACCOUNT` and `FILLS` in memory, and delivers them in slices while results and heartbeats pass.
A new connection discards the queue, and resumes after the last event delivered.

**Rejected.** Letting events reset the timeout: the result would then wait for the whole replay, up to 39 s here, and a gateway that sends events but does not hear the client would never be left.

**Cost.** A clock read for each such event. Up to 64 MiB for each thread while a listener is behind; beyond that, results wait as before. They also wait for a replay on a slow network.

**Test.** `SlowListenerTest`.
