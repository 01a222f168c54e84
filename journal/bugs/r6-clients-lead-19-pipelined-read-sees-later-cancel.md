# A pipelined read reflects a cancel that was sent after it

State: open.

A model tester showed it on real processes, 40 of 40 times. Of a pipelined `POST`, `GET` and `DELETE` of one order, the `GET` said `CANCELED`. The read is still linearizable.

**Cause.** `AccountSessions.startRead` releases its ticket at once, so later commands do not wait for it.

**Not tried yet.** Holding the ticket until the reply would order them, but a slow read of an archive would then delay or refuse each cancel behind it. A fix must hold it only for the read of the engine.

**Test.** `CallEffectTest.readsNoEffectOfALaterCall`, which is expected to fail.
