# A deposit executed twice after `registry --accept-loss`

State: fixed.

**Found by** an earlier model review, and shown on real processes by a model tester.

**How it showed.** Every replica and every operator's copy lost a deposit. Its repetition was credited again.

**Cause.** The registry knew only the count and the sum of the lost deposits.

**Fix.** Under rules version 6 the leader logs each deposit's request in a `DepositRequestInput`. `--accept-loss` reads the logs and archives on its host, and those named by `--log`, and restores each deposit with its request id.
The first attempt failed on real processes, because the operators had pruned the deposit while the registry was stopped. They now keep the log after the last registered checkpoint while they have space.
A restored funding refuses its repetition. The command refuses while a receipt covers a deposit that no log has, unless the administrator states the totals that give it up.

If a deposit has no request id, because no log has it or it was logged under earlier rules, the registry from then on accepts only ids that are a later time, in milliseconds or microseconds.

**Limit.** Clients choose the ids, and a request holds nothing else that dates it. Two losses that differ only in the lost id leave the same files, so a rule that accepts any id repeats a deposit in one of them.
The rule therefore accepts only what no client's clock has reached. A lost id that was a time up to 20 years ahead can still repeat, as one in 15,000 random ids is.

**Cost.** One small message in the log for each wallet deposit. After such a loss, a program with counters or random ids must change to times.

**Test.** `DepositRecoveryTest.repeatedDepositHasNoEffectAfterTheLossOfEveryReceipt`, and `WithdrawalTest` on real processes. `AcceptedLossTest.repeatsNoDepositThatNoLogHas` and `acceptsOnlyLaterTimesAsRequestIdsOnceDepositsAreGivenUp` cover the rest.
