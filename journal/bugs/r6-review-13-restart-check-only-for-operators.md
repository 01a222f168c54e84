# r6-review-13: the installer restarts a registry replica that the majority needs

State: fixed.

**Found by** a model reviewer, by reading.

**How it showed.** `doctor --before-restart` approved every server that is no operator, also the last ready gateway.

**Cause.** The check had a rule only for operators.

**Fix.** It calls `LayoutCheck` for a replica or a gateway that may be serving. If a firewall hides the status port of another one, that counts while its client port accepts connections, which does not show that it has caught up.

**Cost.** The installer exits with 1 until the others are ready. With a firewall that drops packets, the check waits for its timeouts of 10 s.

**Test.** `LayoutCheckTest.restartLeavesAMajorityOfReplicasAndOneGateway`.
