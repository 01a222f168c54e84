# A small halted position delays a winner's whole haircut

State: open. It is fixed, except for the part of the gain that the stale position can have reversed. It was never released.

A model tester showed it on real processes, in the first fix of [stale marks](r6-k04-stale-mark-liquidates-hedged-account.md). A halted position of 2,500 delayed the haircut of a gain of 30,000.
The winner then lost that gain to an accomplice in the move of a third market, and the fund paid beyond its cap.

**Cause.** Provisional gains above a sixteenth made the whole haircut wait.

**Fix.** Each holder pays its share at once, as far as its certain gain covers it. So what waits, and can still be moved away, is at most the stale notional.
A first attempt deferred the provisional gain's proportional share, which still cost the fund 833 of the tester's 10,000.

**Cost.** All winners share the deferred part later, so those without a stale position can pay up to twice their share. Within a grace period the whole haircut still waits, which keeps the shares equal in an ordinary outage.

**Test.** `StaleMarkScenarioTest.stalePositionOfAWinnerDefersOnlyWhatItsCertainGainLacks`.
`winnerCannotPassAnAwaitedHaircutToTheFund` is an expected failure. There the loser has the halted position, so the whole haircut waits.
