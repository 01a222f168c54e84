# new-core-03: a change of leader during an outage of the gateways cancels the grace period

State: open.

Found by an independent model tester, on real processes. It is what remains of engine-03.

**How it shows.** The only gateway was paused for 8.5 s, and the leader was killed after 4 s. When the gateway resumed, a solvent account
under its maintenance margin was liquidated within 1 s instead of getting 30 s.

**Cause.** The grace period needs a `ShardLostInput`, which a leader logs after 5 s of silence. `OrderPort.publishStatus` restarts that
timer at a change of role, so neither leader logged one.

**Fix.** No fix has been tried yet.

**Test.** `ShardLossTest.logsTheLossOfAShardThatIsSilentAcrossAChangeOfLeader` is an expected failure. It shows the missing input, not the
liquidation.
