# A pipelined read reflects a cancel that was sent after it

State: fixed.

A model tester showed it on real processes, 40 of 40 times. Of a pipelined `POST`, `GET` and `DELETE` of one order, the `GET` said `CANCELED`. The read is still linearizable.

**Cause.** `AccountSessions.startRead` released its ticket at once, so later commands did not wait for it.

**Fix.** A REST read holds up the later commands of its key and connection for at most 500 ms. If one then passes it, the read is refused, so a slow archive refuses no cancel.

**Cost.** A command that is pipelined behind a read waits for it. Calls on a WebSocket have ids and are answered in any order, and clients share one socket between independent tasks, so a read there still delays nothing and may reflect a later call.

**Test.** `CallEffectTest.readsNoEffectOfALaterCall` and `refusesASlowReadInsteadOfTheCancelBehindIt`.
