# Solvency

## Problem

Under rules version 2, five reproduced cases let traders take other accounts' money: one lot in a market that was not live
made an account immune to liquidation; liquidation slippage drained the fund at a constant index; deleveraging at a
bankruptcy price spread by notional charged a market that had not moved; withdrawals used a stale mark; and 16 one-lot bids
hid the impact price. Equities sum to the vault, so the exchange is solvent exactly when no equity is negative. That gives
two jobs: only the index may create a deficit, and a deficit must be paid before the matching gains leave.

## Only the index creates a deficit

| Way to a deficit at a constant index | Rule |
| --- | --- |
| Liquidation slippage and penalty | Limited to the position's share of the equity |
| A reducing fill of an account that is under its margin could take its equity to 0 (not reported) | It must keep `equity / MM` |
| A basis of up to 5% against a maintenance margin down to 0.05% (not reported) | Capped at a tenth of the initial margin rate |
| A funding rate of up to 5% (not reported) | Capped at a quarter of it |

The caps apply to the effective values. Refusing such parameters would have left listed markets open to the attack.

I considered letting the fund pay for slippage up to the index's recent move, which would keep more liquidations in the
book. Two accounts can open their positions after the move and collect that amount without risk, so it was not built. The
cost of the chosen rule is more deleveraging: an account with little equity is closed at the mark unless the book is close.

## Who pays a deficit beyond the fund

| Option | Fault |
| --- | --- |
| A bankruptcy price spread by notional (version 2) | Charges markets that did not move, and can leave the counterparty negative |
| Spread by unrealized loss | A trader can manufacture that loss in any market |
| Spread by the move since the last scan | A winner who sells before the scan arrives escapes, and the buyer pays. Two bankrupt accounts on opposite sides still leave a remainder |
| Pause withdrawals until the fund is refilled | Stops depositors who never traded |
| Close at the mark, hold the move's gains, and cut them in proportion (chosen) | Two more passes over the accounts when the fund is short |

Only the last was built; the others failed on paper. Gains since a solvent state sum to the losses since then, which include
every deficit, so they suffice. Outside a hold a fill costs one more branch, because the gain follows from the position and
the market's drift.

A moving mark in a halted market would give paper gains that can be passed on by trading elsewhere, against losses that cannot
be liquidated. The mark is frozen instead. In a stale market, refusing all new exposure would also stop fully funded traders
after each outage, so it only takes away leverage. That holds for new exposure in every market, because a trade at a bad price
elsewhere would otherwise do what the withdrawal may not.

A review found that reducing fills still did so. An account with 10,500 and a stale position of 10,000 bought in a live market and
sold to a colluder at the band's edge, which moved 5,000 out while it could withdraw 500.

| Option | Verdict |
| --- | --- |
| Require full collateral after a reducing fill too | A leveraged account could close nothing while one market is stale |
| Keep the ratio of equity to collateral | At 50x it allows a loss of 0.02% of a live position, which is less than the taker fee |
| Without full collateral, lose at most the maintenance margin that the fill frees; add that margin to the collateral | Chosen. A round trip cannot go below the stale notional. Positions opened earlier could still pass on their maintenance margin, [until rules version 4](bugs/kb04-margin-passed-beside-stale-position.md) |

## One person on both sides of a gap

A is long and B short at full leverage. A gap beyond the margin leaves A a deficit, which the fund pays, and B keeps the whole gain. With
enough size one gap took the whole fund. The exchange cannot tell A and B from two traders, and while an account can lose no
more than its equity, somebody pays. So the profit can be bounded but not removed.

| Option | Verdict |
| --- | --- |
| Cut the bankrupt account's counterparty first | A and B open through third parties, and B can hold enough cash to rank last |
| Cut gains first, and use the fund last | Every bankruptcy would charge the winners, and the fund would insure nobody |
| Cover an account up to the fees that it has paid | The exchange loses nothing, but the winners pay nearly every deficit |
| A budget for each market | Under cross margin a trader chooses the market in which the deficit shows, and so collects up to 256 budgets |
| A budget for each gain hold | One crash has many holds |
| A quarter of the fund in a day, and the rest from that move's gains | Built in 6874b351, and removed again |
| The fund pays every gap's deficit | Kept. That is its purpose; margin rates, position limits and the open-interest cap bound it |

With the daily quarter, a deficit of 40,000 took 4,000 of a fund of 16,000 in place of all of it, when the colluder was the only winner.
But it did not remove the profit. Wherever there are honest winners, it moved the loss from the fund to them while three quarters of the
fund were unused, and that is traders taking other traders' money.

`CollusionTest` now opens the largest positions on both sides of gaps. It requires that the colluders gain no more than the fund loses,
and that the vault covers every claim.

## Funding without an end

The funding index stopped silently at a quarter of the highest price, and `SettleFunding` then answered OK. The bound kept payments
within int64, but a payment depends only on the index's change since the position last settled, and each scan settles all positions.

| Option | Verdict |
| --- | --- |
| Subtract a base from the index from time to time | It must rewrite every position at once, or keep two bases |
| Let the index wrap around, and bound the change since the last completed scan | Chosen. Two fields for each market, and no change to a fill. A scheduled rate waits, and a command is refused |

## Cost

`benchmark stress` liquidates 20,000 accounts in the same 945 batches as before. In four pairs of runs at a load average of 70 to
90, the median batch took 165, 137, 95 and 114 µs, against 103, 89, 76 and 103 µs for the release. A fill during a hold reads two
more cold cache lines for each party, and they are not prefetched.

## What the property tests found

`CollusionTest` found no profit at a constant index in 4,000 seeds. Its first version, which compared only the final balance,
found one under version 2 in just 11 of 200 seeds, because fees hid the gains. It now counts any rise, and requires that more
than a tenth of the seeds succeed under version 2.

With price gaps, 11 of 4,000 seeds could withdraw more than the vault held. I had left two flows out of the hold: fees paid
from a held gain, and insurance payments to an account whose price then recovered. Both were fixed together, and all 4,000 pass.

## Rules version 2

Under version 2, this engine and the released one gave equal output bytes and equal final snapshots on 2,000 random histories of
400 batches, run side by side in one process.
