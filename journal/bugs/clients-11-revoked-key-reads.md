# clients-11: a revoked key reads at a gateway that was paused

State: fixed.

Found by an independent model tester.

**How it showed.** A key that was revoked while its gateway was paused read its account after the gateway resumed.

**Cause.** The notice of the revocation was lost with the leader link. The shard served reads and feeds at once, and checked its
sessions only later, at 1,000 a second.

**Fix.** From each new leader or leader link until the cluster has accepted the session again, its private reads, history reads
and `ACCOUNT` and `FILLS` events wait. The first of them starts that check at once. From then on the notice of a revocation
precedes later replies on the same link.

**Cost.** After a failover, the first private read or event of each session waits for one logged login, and those logins are not
paced. Events are not ordered with the leader link, so a gateway that has a feed but no leader delivers them until it has one
again.

**Test.** `SessionTest`: `holdsPrivateReadsUntilTheNextLeaderHasCheckedTheKey`,
`holdsAccountEventsUntilTheNextLeaderHasCheckedTheKey`. `ReadTest.repeatsAReadAtTheNextLeader` now answers that login.
