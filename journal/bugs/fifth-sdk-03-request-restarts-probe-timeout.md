# fifth-sdk-03: a read or an order restarts the timeout of an unanswered probe

State: fixed.

Found by an independent model tester, on real processes.

**How it showed.** A subscriber sent a request 2.7 s after its gateway was paused. It got no `onCutOff` at 3 s, and left only at 4.7 s (4 of 4 runs). No order was lost.

**Cause.** `superviseSubscriptions` ignored an overdue probe while a request awaited its reply, and that request had a timeout of its own.

**Fix.** A pending request only prevents a new probe. One that was sent keeps its deadline.

**Test.** `SubscriptionTest.requestDoesNotRestartTheTimeoutOfAProbe`.
