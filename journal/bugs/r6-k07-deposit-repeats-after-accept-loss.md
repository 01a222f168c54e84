# A deposit executed twice after `registry --accept-loss`

State: open, for a deposit that no log has.

**Found by** an earlier model review, and shown on real processes by a model tester.

**How it showed.** Every replica and every operator's copy lost a deposit. Its repetition was credited again.

**Cause.** The registry knew only the count and the sum of the lost deposits.

**Fix.** Under rules version 6 the leader logs each deposit's request in a `DepositRequestInput`. `--accept-loss` reads the logs and archives on its host, and those named by `--log`, and restores each deposit with its request id.
The first attempt failed on real processes, because the operators had pruned the deposit while the registry was stopped. They now keep the log after the last registered checkpoint while they have space.
A restored funding refuses its repetition. The command refuses while a receipt covers a deposit that no log has, unless the administrator states the totals that give it up.

**Cost.** One small message in the log for each wallet deposit. A deposit that was logged under earlier rules, or that no log has, still has no request id.

**Test.** `DepositRecoveryTest.repeatedDepositHasNoEffectAfterTheLossOfEveryReceipt`, and `WithdrawalTest` on real processes. `AcceptedLossTest.repeatsNoDepositThatNoLogHas` is an expected failure for the rest.
