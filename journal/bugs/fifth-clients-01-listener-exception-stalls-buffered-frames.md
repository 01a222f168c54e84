# fifth-clients-01: an exception of the session's listener stalls the frames that were read with its event

State: fixed.

Found by an independent model tester, on real processes.

**How it showed.** `SessionListener.onEvent` threw once in a batch of 20 events, and a watched book was stale for 4.7 s without a notice. After ten exceptions,
one event arrived with each heartbeat.

**Cause.** The exception left `TlsLink.deliverFrames`. The remaining frames were saved, but only the socket's next input resumed their delivery.

**Fix.** The link schedules itself for the next poll before it propagates the exception. This covers every callback that a frame causes. Catching the
exception in `AsyncSession` was not chosen: a program that drives its own `SessionGroup`, such as the load generator, would no longer see it.
The timers run in spite of the exception, since a listener can now throw in every duty cycle.

**Cost.** No work is added without an exception.

**Test.** `TlsLinkTest.deliversBufferedFramesAfterAListenerException` and `StreamConsumersTest.runsTimersInADutyCycleWhoseListenerThrows`.
