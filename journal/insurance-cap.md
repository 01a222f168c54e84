# A cap on each market's draw from the insurance fund

## The problem

[One owner of both sides of a gap](bugs/kb03-both-sides-of-a-gap.md) cannot be stopped. But one gap in a small market could empty the fund, and the next gap in any other market was then paid by haircuts.
A cap does not lower that owner's profit. It moves the cost to the winners of that gap.

## Options

Only the last was built. The others failed on paper, on cases that are now in `InsuranceCapScenarioTest`.

| Option | Verdict |
| --- | --- |
| Cap the payments of a market's liquidation fills | Those follow margin, not loss. What one market leaves unpaid passes to the account's next position, and so to a second cap. Settlements and halted markets have no such fills |
| Divide a deficit by the losses from the entry prices | A trader creates such a loss in any market by trading with an accomplice |
| Charge the whole deficit for good when the scan finds it | Old bids often absorb it. In the run with bids below, 95% of the fund would have been drawn for nothing |
| Keep a claim for each account, divide each change of it by the losses since the gain hold began, and pay from one reserve | Chosen. The haircut is unchanged: it fills the reserve, where it filled the fund |

The first idea was to take the cap from what was left of the fund. `crash.toml` can empty the fund through all its markets together, so they would have reached such a cap.
The base is now the fund before the window's draws.

A deficit that no gain can pay is drawn beyond the cap. Otherwise balances would be unpayable beside a full fund.

## The default

The accounts, positions and prices of `bench/workloads/crash.toml` ran on the engine alone, without stops or order flow. Draws are shares of the fund at the start.

| Scale | Bids | Largest draw of a market | All markets |
| --- | --- | --- | --- |
| 1 | None | 15.2% | 100% |
| 1 | 2 million, down to -25% | 1.0% | 4.5% |
| 0.1 | None | 12.3% | 100% |
| 0.02 | None | 13.1% | 100% |

Half of the fund is over three times the largest draw, and leaves half for the other markets. A window of 24 hours gives an administrator time to halt the market or refill the fund.
Under rules version 5 it is fixed, so two gaps on either side of its end take three quarters. [Version 6](bugs/r6-k06-haircut-in-another-market.md) slides it.

## An independent test

A model that did not write the change found two ways in which one market emptied the fund.

| Find | Fix |
| --- | --- |
| A price spiked and gapped back within one gain hold, so its drift was 0. Accounts that had opened at the spike were charged in full to other markets, where they held one lot each | A loss counts from the worst mark at which the market traded in the hold. Counting from the worst of all marks failed `ReportOrderPropertyTest`, since those depend on the order of reports |
| A winner spent its gain on fees. No gain was left, so the fund paid beyond the cap while the fee account kept the money | The fee account pays first |

The second came from 2,644 random histories of colluders with gaps in one market. In 12 the fund lost more than the cap. With the fix, none drew beyond a cap, and two charged
a part of a cross-margin deficit to the other market.

`crash.toml` at scale 0.02 on a real cluster, before these fixes, had 318 bankruptcies and no violation. The largest draw was 2,023 under a cap of 87,637.
