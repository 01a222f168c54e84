# third-client-01: account events fall behind if the SDK's thread has other work

State: fixed.

Found by an independent model tester. A regression of the fix of [found-final-02](found-final-02-account-replay-drops-gateway.md), never released.

**How it showed.** With 900 events a second and a task of 50 ms in each duty cycle, the listener got half of the events. With 200 ms it got none.

**Cause.** A backlog was skipped in every cycle that read 8 KiB for it, without a limit. Its slice of time counted only the work before it in the same cycle.

**Fix.** Reading defers the delivery for at most 10 ms. The slice is nine times all the time since the previous one, up to 1 s, and never less than that time.

**Cost.** A result waits for one slice, of about 100 ms, for each 10 ms that it takes to read the events before it; a slice lasts up to 1 s if the thread has long tasks too.
So the bound of `SlowListenerTest.resultOvertakesTheReplayAndTheGatewayIsKept` rose from 100 to 220 ms, the smallest that passes. On real processes, a cancel during a replay took 21 to 33 ms. A listener that needs more than its share, which is 90% beside short tasks and
half beside those of a second, falls behind as a slow one does.

**Test.** `SlowListenerTest.keepsUpBesideOtherWorkOfTheThread`.
