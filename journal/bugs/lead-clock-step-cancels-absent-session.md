# lead-clock-step-cancels-absent-session: a forward step of the clocks counts toward the disconnect grace period

State: fixed.

A lead of an independent model tester, reproduced in the simulator.

**How it shows.** A session with `cancelOnDisconnect` is away for 200 ms while most operators' clocks step forward by 900 ms. Its orders are cancelled.

**Cause.** Timers run on the operators' wall clocks. A step of under 1 s counts at once. A larger one suspends the orders, and cancels them unless it is
[undone](found-engine-02-clock-step-cancels-reconnecting-session.md).

**Fix.** [Steady time](../steady-time.md), under rules version 5.

**Cost.** A pause that a hypervisor hides from `CLOCK_BOOTTIME` does not count toward the grace period.

**Test.** `CancelOnDisconnectTest.ordersStayIfTheClocksStepForwardDuringABriefAbsence`.
