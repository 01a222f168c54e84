# new-core-09: the successor of a slow leader is sent into an election that it loses

State: fixed.

**Found by** `PartialFailureTest.leadershipSettlesWhenEveryOperatorIsSlow`, after one more byte in `PeerStatus` had shifted its schedule.

**Symptom.** With every link capped, leadership changed four times instead of twice. The same script showed that with 5 of 40 seeds.

**Cause.** After 7 election timeouts the leader told its successor to campaign, although the other follower had more entries. That one had handed over
before. It denied its vote, won, and handed over again.

**Fix.** If another operator has recently handed over, the successor gets twice as long to catch up. None of the 40 seeds then has extra changes.

| Failed attempt | Seeds of 40 with extra changes |
| --- | --- |
| Wait for the full 7 timeouts while the other follower reports more entries | 5: the backlog needs longer |
| Allow 14 timeouts in that case | 2: the reports are behind the followers' logs |
| Always allow 14 | 0, but a single slow leader could then hold requests for over 1 s |

**Cost.** Such a second handover can hold requests for 14 timeouts instead of 7.

**Test.** The one above, unchanged.
