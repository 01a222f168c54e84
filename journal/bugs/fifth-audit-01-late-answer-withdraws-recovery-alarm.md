# fifth-audit-01: one late answer withdraws the alarm of a waiting recovery, and `declare-lost` is refused

State: fixed.

**Found by** the audit on a busy machine, once it [ran `declare-lost`](fourth-audit-01-new-cluster-not-healthy.md).

**Symptom.** In two of four recoveries without evidence, the command answered that no operator waits. The exchange stayed down, and in the status that was read no alarm named the missing servers.

**Cause.** `Recovery` forgot the missing servers whenever one round of 100 ms ended without a majority's answers, and names them only after 2 s without such a round.

**Fix.** It forgets them once no majority has answered for those 2 s, or a peer knows of a leader. The evidence that ends a recovery is unchanged.

**Wrong guess.** The first test had a long but constant delay, and passed without the fix: each round then gets the answer to an earlier one.

**Cost.** The alarm lasts up to 2 s longer when the majority is lost too.

**Tests.** `RecoveryTest.namesMissingServersAndAcceptsTheirLossWhenTheDelayRises` and `namesNoServerAndIgnoresADeclarationOnceTheMajorityIsGone`.
