# Calls far above the rate limit delayed other traders' REST cancels

State: fixed.

**Found by** a model tester.

**How it showed.** One key pipelined batch amends on 64 connections. Another trader's median cancel rose from under 50 ms to 1.6 s.

**Cause.** The thread that serves all calls parses each one before a rate limit can refuse it.

**Fix.** The bytes that an owner's connections send are paced (`InputBudget`). A connection that overdraws the budget is not read until the debt is repaid. Keys with the `manage` scope have a budget of their own.
A first version left keys that never log in unpaced, and let each connection overdraw by 64 KiB. Such keys now share one budget, and a read takes at most 16 KiB.
A model tester then showed that a runaway key's debt paused its firm's cancels for 7.5 s. A read of up to 2 KiB now causes no pause, and a connection is charged to the owner that it served last.
[A revoked key's open connections](r6-sessions-03-revoked-key-spends-input-budget.md) no longer spend that budget.

**Cost.** An owner can send 2,000 bytes a second for each request of its rate limit, so 2 MB/s by default. A raised limit applies from the next web login of one of its keys.

**Measured,** on 32 cores at a load of 70 to 90. The median cancel took 1,109 ms with 64 connections before, and 29 ms with 400 after. The slowest then took 1.1 s.

**Test.** `InputGateTest`.
