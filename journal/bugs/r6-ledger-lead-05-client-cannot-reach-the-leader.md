# A client that reaches only the registry's followers is refused

State: open.

**Found by** a model tester, by reading.

**How it shows.** If the operators reach the leading replica but a gateway or a trader does not, the other two answer 503 for as long as that lasts. Nothing is lost.

**Cause.** Only operators count toward the leadership, because the leader needs their receipts. A follower relays nothing.

**Possible fix.** A follower could relay the public routes, without its certificate. That was designed, but not built. A relay waits in its client's queue, so a follower that becomes the leader meanwhile can block that client, or wait for itself.
It therefore needs a queue of its own, and the audit's failover times must be measured again. Letting clients count toward the leadership would let anyone move it.
A relay is also no change of the server alone. A client takes a replica's answer to `GET leader` for leadership, so it needs a new request for a follower that relays. The leader would see all relayed clients as one source, so one of them could delay the others.

**Test.** `ReplicatedRegistryTest.servesAClientThatReachesOnlyTheFollowers`, an expected failure.
