# A deposit executed twice after `registry --accept-loss`

State: open for a lost request whose id is a future time.

**Found by** an earlier model review, and shown on real processes by a model tester.

**How it showed.** Every replica and every operator's copy lost a deposit. Its repetition was credited again.

**Cause.** The registry knew only the count and the sum of the lost deposits.

**Fix.** Under rules version 6 the leader logs each deposit's request in a `DepositRequestInput`. `--accept-loss` reads the logs and archives on its host, and those named by `--log`, and restores each deposit with its request id.
The first attempt failed on real processes, because the operators had pruned the deposit while the registry was stopped. They now keep the log after the last registered checkpoint while they have space.
A restored funding refuses its repetition. The command refuses while a receipt covers a deposit that no log has, unless the administrator states the totals that give it up.

If a deposit has no request id, because no log has it or it was logged under earlier rules, the registry from then on accepts only ids that are a later time, in milliseconds or microseconds, within a day of its clock.

**Failed attempt.** The first rule accepted any time up to 20 years ahead. A model tester repeated a deposit whose id was milliseconds times 1,024.

**Open.** A lost id that was still in the future at the accepted loss can repeat while the registry's clock is within a day of it. A client with a fast clock has such ids.
The earlier claim that no rule can prevent this was wrong, as a model review showed: each new signed request could carry the registry's count of losses. That changes the request format and every client, and is not built.

**Why the registry alone cannot fix it.** The docs allow any id before a loss, and promise that the present time works after it. So the lost request with id T and a new one at time T are the same bytes, and the registry's state is the same for both.
A shorter tolerance for future ids would pass the test, but the repetition would execute once the clock reaches its id. Refusing future ids before any loss would stop every client with a fast clock, and would not cover the deposits of earlier releases.

**Cost.** One small message in the log for each wallet deposit. After such a loss, a program with counters or random ids must change to times.

**Test.** `DepositRecoveryTest.repeatedDepositHasNoEffectAfterTheLossOfEveryReceipt`, and `WithdrawalTest` on real processes. `AcceptedLossTest.repeatsNoDepositThatNoLogHas` and `acceptsOnlyLaterTimesAsRequestIdsOnceDepositsAreGivenUp` cover the rest. `repeatsNoLostDepositOfAClientWithAFastClock` is an expected failure.
