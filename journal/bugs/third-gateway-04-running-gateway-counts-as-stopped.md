# third-gateway-04: a disk stall or a one-way cut of 2.2 s cancels the orders of connected makers

State: fixed.

An independent model tester found it on real processes, once also on an overloaded machine without any fault. The fix for [a gateway's death](x6-silent-gateway.md) caused it.

**Cause.** The leader took every close of a recently answering link for the end of the process. A running shard closes its links too: all of them after 800 ms without a sync, and the order link when a login
is unanswered and that link is silent.

**Fix.** A shard's probe replies announce a stalled disk before it closes. It resets the order link only after 300 ms of silence, so a close counts if the last answered probe is younger than that, or if the control
link closes too. The 300 ms alone were rejected, because a killed process can take longer to free its memory, and only then closes its sockets. A farewell message was rejected, because a reset discards it.

**Cost.** One flag in `ProbeReply`. A gateway that is killed while its disk stalls counts as silent, which takes 5 s.

**Tests.** `CancelOnDisconnectTest.ordersStayWhileTheGatewaysDiskStalls`, `ShardLeaseTest.reportsAnExitAfterABriefSilenceOnlyIfTheControlLinkClosesToo`.
