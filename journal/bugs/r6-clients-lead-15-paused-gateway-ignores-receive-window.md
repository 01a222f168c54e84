# A paused gateway executes orders long after their receive window

State: fixed.

A model tester showed it on real processes. A gateway with a backlog was paused for 7 to 13 s, and then executed up to 4,500 market orders.

**Cause.** The timestamp was checked before the call was queued, and a command's lifetime of 5 s began only at its submission.

**Fix.** Each submission checks the window again, and fails with -1021. The lifetime starts before that check, so no pause falls between the two. A command executes at most 5 s after its window.

**Cost.** A call that waits in the gateway for longer than its `recvWindow` is now refused.

**Test.** `CallEffectTest.submitsNothingAfterTheReceiveWindow`.
