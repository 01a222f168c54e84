# lead-engine-02: four suspicions about the engine

State: fixed.

Independent model testers read them in the code of 4cf8e2c.

| Suspicion | Result | Test |
| --- | --- | --- |
| Premium samples survive settling and relisting | Fixed with [engine-06](engine-06-leverage-change-keeps-basis.md): under rules version 4, settling clears them | `ParameterChangeScenarioTest.premiumSamplesDoNotSurviveADelisting` |
| A negative insurance fund would fail every audit | No bug. Only `Ledger.payInsurance` and a withdrawal lower the fund's cash, and both are capped by it. A penalty is never negative, and account 0 cannot trade | The reference engine checks it after every input, in `ExtremeValueFuzzTest` too |
| A return to rules version 2 keeps web order ids for 10 s, and makes delisted markets halted | No bug of this release: that version's snapshots can express neither, and its operators must compute the same state. The exchange then has the promises of release 0.1.0, which [the manual](../../docs/upgrades.md) says | `DifferentialTest` changes versions |
| A list of 3,400 `SetMarketMode(0)` on 256 markets took 7 s | Fixed. Each change of a mode listed the settling markets again, so one command took time quadratic in their number. What remains is one event for each market and command, which only the administrator can cause | None asserts a time; `SolvencyScenarioTest.settlementClosesEveryPositionAndOrderAndDelistsTheMarket` covers that list |

**Cost.** None.
