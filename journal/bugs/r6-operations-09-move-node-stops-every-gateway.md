# r6-operations-09: `move-node` stops every gateway

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** One command moved both gateways, and nothing was acknowledged for 5 to 9 s.

**Cause.** The command required a remaining majority of operators and replicas, and had no rule for gateways.

**Fix.** `LayoutCheck` refuses to stop a ready gateway unless another stays ready. The only gateway of an exchange may still move or restart.

**Cost.** If one of two gateways is lost, it must be moved before the other.

**Test.** `LayoutCheckTest.moveLeavesOneGateway`.
