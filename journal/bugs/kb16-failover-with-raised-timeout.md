# kb16: A failover exceeds 300 ms while the election timeout is still raised

State: fixed.

**Symptom.** A leader failed soon after a period of CPU throttling, and the gap was 315 ms. In the test it is 402 ms, 2 s after six short pauses.

**Cause.** `ElectionTimeout` doubles after three delays, up to 16 times its setting, and halves only once in 5 s. That prevents [repeated
elections](../starved-cpus.md), and slows a failover meanwhile.

**Fix.** Starvation makes heartbeats late all the time. So after 10 configured timeouts in which none was late, by default 1 s, the timeout returns to its setting at once.
The slow halving remains for delays that only shrink.

The first version also reset the timeout before the first leader, when no silence is measured. An independent model tester saw a cold start over slow links take 26 s.
Only a contact resets it now.

**Cost.** Delays that come in bursts over 1 s apart, with punctual heartbeats between them, meet the configured timeout each time, and can each cause an election.
A failure within 1 s of repeated delays still waits for the raised timeout: nothing tells it from one more of those delays.

**Test.** `SlowOperatorTest.failoverSoonAfterPausesOfTheLeaderTakesAtMost300Ms`. `ElectionTimeoutTest` covers the cold start, and `StarvationTest` still bounds the elections.

**Later.** The [failure detector](../failure-detector.md) replaced the doubling by 1.5 times the last silence, and `failoverWithinOneSecondOfPausesOfTheLeaderTakesAtMost300Ms` passes. A leader that has just survived a silence of over 190 ms is still replaced after more than 300 ms; that is the price of keeping it.
