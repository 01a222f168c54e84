# lead-clock-step-cancels-absent-session: a forward step of the clocks counts toward the disconnect grace period

State: open.

A lead of an independent model tester, reproduced in the simulator.

**How it shows.** A session with `cancelOnDisconnect` is away for 200 ms while most operators' clocks step forward by 900 ms. Its orders are cancelled.

**Cause.** Timers run on the operators' wall clocks. A step of under 1 s counts at once. A larger one suspends the orders, and cancels them unless it is
[undone](found-engine-02-clock-step-cancels-reconnecting-session.md).

**Why it stays.** A lasting step and a suspension of the machines give the operators the same readings of both their clocks. After a suspension the client really was away for that time, and the manual promises to cancel. So
either orders are cancelled early after a step, or stale ones trade late after a suspension. The first is the safe side of cancel-on-disconnect. Slewing the clocks avoids it.

That argument does not cover a step under 1 s that is undone. A lower threshold for steps would narrow that case, and was not tried.

**Cost.** None.

**Test.** `CancelOnDisconnectTest.ordersStayIfTheClocksStepForwardDuringABriefAbsence` is an expected failure.
