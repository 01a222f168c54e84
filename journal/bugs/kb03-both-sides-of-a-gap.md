# kb03: One owner of a long and a short gains the insurance fund in a price gap

State: open.

A review of [solvency](../solvency.md) found it, and an independent model tester showed it on real processes: deposits of 22 became an equity
of 36. The long loses only its deposit, the short keeps its whole gain, and the fund pays the difference. Beyond the fund, all winners pay.

## What is fixed

The fund also paid for a bankrupt account's slippage, up to the deficit again. The owner could place that bid, and so collect twice the
deficit. The allowance ignored other accounts' deficits, so honest winners could pay for it too. Under rules version 4 a bankrupt account trades
in the book only at the mark or better, and is deleveraged at the mark otherwise. The owner's profit is at most the deficit that the gap created.

The cost is more deleveraging: in a gap, most bankrupt positions now close against the ranked winners at the mark, not in the book.

## Why the rest has no fix

Let A be long and B short with notional N, let A have the equity E, and let the index gap by g with gN > E. A can lose only E, so the pair
gains unless B is paid at most E of its gN.

The engine does not know owners. A and B can open against third parties at different times, and B can have the same balance, size and history as
any honest short. So a rule that limits B to E must limit every short of the gap to the fraction E / gN of its gain. The owner chooses A's leverage,
and can split both sides over any number of accounts, so the limit must follow the most leveraged bankrupt account. Then one bankrupt lot
takes the gap's gains from all honest winners, which harms more accounts by more money than the bug. If the limit follows the total deficit instead,
honest winners pay their share of A's deficit, and the pair keeps that share.

Deleveraging at the bankruptcy price, as rules version 2 does without a fund, is such a rule for the shorts at the head of the queue. It would pass the
expected failure, whose B is the only short. With other shorts, the owner gives B a low leverage, so that it ranks last and they pay.
That rule was tried in the engine, on a gap from 100 to 75 in which A's deficit is 15,000, and then removed:

| Shorts of 1,000 lots | The pair's profit | The honest short's gain |
| --- | --- | --- |
| B alone | 0 | |
| B, and an honest one with half its equity | 15,000 | 10,000 instead of 25,000 |

So it leaves the owner's profit whole, and moves the loss from the fund to a trader.

The only other way is that gN > E never happens. That needs full collateral for a long, and no amount suffices for a short. Or it needs a mark that
follows the index no faster than liquidations, and then anyone can trade against a mark whose next move is known.

A daily limit on the fund was built in 6874b351 and removed in 08858a1, because it only moved the loss to honest winners. Margin tiers, position
limits and the open-interest cap bound the amount. From rules version 5 [a cap for each market](../insurance-cap.md) keeps one gap from emptying the fund for the others.

## The bound under rules version 6

Let D be the pair's deficit, G its gain in the gap's market, H the other winners' gains there, and C the market's cap. Those gains [pay D - C in proportion](r6-k06-haircut-in-another-market.md), so the pair's profit is
C + (D - C) * H / (G + H). D is at most G, so that is below C + H at any size, with no setting. [Passing G on by a trade](r6-k05-winner-shifts-its-haircut.md) does not lower the pair's share. The fund loses at most half for each market that gaps.
An owner that also moves G to a third account, through a hedge in a second market that gaps too, reaches the other winners' gains, the fee account and the rest of the fund.

A default limit of open interest L cannot lower this bound without a worse fault:

- A pair has no price risk, so it can hold all of L for two fees and the margin. Then nobody else can open a position. Any L that an owner can afford is such a denial of service, and a larger one does not bind that owner.
- An L that the fund covers is 0 for a new exchange, whose fund is empty. And no L covers a short, whose loss has no bound.
- Limits and margin tiers for each account do not bind an owner of many accounts.

So the limit stays a choice of the administrator, who knows the market's size and can halt it.

## Cost

The part that is fixed costs more deleveraging, as above. The rest has no change, and so no cost.

## Tests

`SolvencyScenarioTest.fundPaysForTheDeficitOfAPriceGapButNotForSlippage` failed before the change.
`oneOwnerOfBothSidesGainsNothingFromAPriceGap` shows the rest, as an expected failure.
`HaircutOrderScenarioTest.ownerOfBothSidesGainsAtMostTheCapAndTheOtherWinnersGains` checks the bound over a hundredfold range of sizes.
