# kb16: A failover exceeds 300 ms while the election timeout is still raised

State: open.

The simulator found it with seed 1035972. Later changes shifted that seed, which now passes, but the bug remains.

**Symptom.** A leader failed soon after a period of CPU throttling, and the gap was 315 ms. In the test it is 402 ms, 2 s after six short pauses.

**Cause.** `ElectionTimeout` doubles after three delays, up to 16 times its setting, and halves only once in 5 s. That prevents [repeated
elections](../starved-cpus.md), and slows a failover meanwhile.

No fix has been tried yet.

**Test.** `SlowOperatorTest.failoverSoonAfterPausesOfTheLeaderTakesAtMost300Ms`, an expected failure. Its script passes if the failure comes 20 s
after the pauses.
