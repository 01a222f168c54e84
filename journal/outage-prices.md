# Prices after an outage

## The problem

After an outage the markets get their prices one by one. An account with 42, long 1,000 in one market and short 1,000 in another, was bankrupt
between two reports of the same fall of 5%. It lost its long, and its counterparty paid a haircut of 8.67 for a deficit that never existed.
The same mix of prices had cancelled stop orders before, and had a special case for them.

## Options

| Option | Verdict |
| --- | --- |
| The scan skips an account that has an old mark | Not built. A true bankruptcy in a reported market would still cut the mixed gains of hedged accounts, rank them by mixed equity, and reach the fund first. Balances would depend on the order of reports |
| Freeze all marks until every market has reported | Not built. Orders would be checked at prices known to be wrong, for 30 s if one market is dead |
| No scan during the whole grace period | Not built. Every bankrupt account would lose on for 30 s after every outage |
| Pause the whole scan until every position has a new mark. Stops and withdrawals wait only for their own account's marks | Chosen |

The first guess was that a market is current with its first index after the outage. It is not, with several sources. After 6 s of a timeout of 10 s the median
is still that of the old reports. After 12 s the first source decides alone, even the outlier that the median exists to ignore. So a mark carries the time of its oldest source.

`ReportOrderPropertyTest` shuffles nine reports over up to 30 s, with and without a fund, and compares every account with a run that has all reports in one batch. It failed before the change.

## Cost

One halted market with open interest, or one source that does not return, delays all liquidations of bankrupt accounts until the end of the grace period.
It also delays the stops and withdrawals of that market's holders. Gains stay held meanwhile. Outside a grace period the check reads one field a batch.

Settlements at the administrator's prices mix old and new prices too, but not within a grace period. `settle-market` now takes all markets in one input.

## Rules version 6

The pause [delayed every market's stops](bugs/r6-k13-missing-price-delays-all-stops.md), and its end [exposed hedged accounts](bugs/r6-k04-stale-mark-liquidates-hedged-account.md).
The first fix removed the pause, credited a stale hedge with up to half its notional, and left deficits and gains provisional up to the stale notional. It caused six bugs, and most of it was undone.

**The rule now: a stale mark postpones no loss.** After the grace period an account is liquidated in time, and its deficit is covered at once. Only the stale position itself and the payment to its account wait.

Four pairs of wishes conflict, the second only without a refund. In each proof, two histories have the same inputs up to a decision, so the engine decides both alike.

| Wishes | Proof | Choice |
| --- | --- | --- |
| Liquidate no solvent hedger; allow no deficit without a gap | Market 2 is stale and market 1 falls in small steps. Market 2 then resumes equally lower, or unchanged. Keeping the long up to a negative equity is required in the first history, and leaves a deficit in the second | No deficit. The hedger loses a position at a current price, and no third party pays |
| Collect no haircut for an apparent deficit; let no winner escape one | Market 1 gaps, and the same two endings follow. A haircut is wrong in the first. Without one, the winner in the second loses its gain to an accomplice, or all gains stay held without a time limit | Collect at once. Only a refund could serve both, and none is built |
| Delay nothing for another market's price; make the order of reports irrelevant | Market 1 has reported, and market 2 reports later or never. If it never does, a stop in market 1 must take the bid now. If it does, the bid may be due to an order that depends on both prices | Stops fire, since their owners could send the same order themselves. The scan waits, since it moves third parties' money |
| Fire a stop beside a halted position; pass none of that position's collateral on | The best bid is below the index, and is an honest maker's or an accomplice's | Fire within a tenth of the freed margin, and above the halted position's maintenance margin. A blocked stop costs that collateral far more when the fall continues |

A model tester read the proofs. They show that these wishes conflict, and not that every remaining bug is unavoidable:

- The first and the fourth hold.
- The second shows only that a haircut must be collected at once. A refund would serve both wishes, so the kept haircut is unbuilt work.
- The third holds for stops. For the scan it needs a report that can still change the outcome. No report moves a halted mark, and a market without open interest is in nobody's equity, yet each paused the scan for about 28 s on real processes. The second delay [is fixed](bugs/r6-k13-missing-price-delays-all-stops.md). The first stays, because a reopening changes the outcome as a report would.

A deferral for hedges remained at first, and this file called it the longest that is safe. [That was wrong](bugs/r6-money3-01-deferred-hedge-draws-fund-without-gap.md): the live and the stale positions each move once before the account is flat,
so only the whole maintenance margin covers both. No deferral is left, and no close may spend the stale positions' maintenance margin.

`StaleMarkPropertyTest` checks the outcomes with a halt, a dead source and two kinds of outage: moves of up to 4.99% at a maintenance rate of 5% leave no deficit, a coalition gains only the cap from a gap, and bystanders' equities are exact.

### Leads from a review of the first fix

| Lead | Verdict |
| --- | --- |
| A position without collateral, in a market without an index timeout, earns the credit | The credit is gone |
| The range of indexes credits a loss that the account never had | The range is gone |
| A queued price fires stops at a reopening, although the halt was for that price | [Fixed](bugs/r6-rules2-lead-03-queued-price-survives-halt.md) |
| A trader can keep a queue of prices non-empty, so that every slice retries the deferred stops | Refuted by reading. Price reports can do the same, retries have their own budget for each batch, and holders take turns |
| After an upgrade, an old excess names the wrong markets | [Fixed](bugs/r6-rules2-lead-08-old-excess-survives-upgrade.md) |
| Within a grace period a winner can pass on the awaited haircut | True as under version 5, because the scan pauses for up to 30 s. It is listed with [that delay](bugs/r6-k13-missing-price-delays-all-stops.md) |

## Funding

An outage across a funding time dropped that interval's funding, because the first batch found the index stale. `FundingOutageScenarioTest` confirmed it.
Waiting for the next price would let traders close first, and would charge positions that were opened after the funding time. So the payment is made
at once, at the last index. A market without reports takes no samples, so it makes at most one such payment, of at most half the maintenance margin.

## Whether a large gap leaves accounts under their margin

A load test breached 75,000 accounts and reported only 24,255 as liquidated, from a stream of fills that had a gap. Its accounts and positions were loaded into the engine alone:
1,001,000 accounts, 3,249,115 positions and 256 markets, which all fall by 13%. There was no other order flow. Every account was then queried.

| Bids in the books | Under the margin | Liquidated | Under it once no work is pending | Batches | Deleveraging steps |
| --- | --- | --- | --- | --- | --- |
| None | 74,905 | 74,905 | 0 | 33,791 | 740,231 |
| 3 million, down to -25% | 74,905 | 74,905 | 0 | 35,128 | 22,021 |

So the engine misses no account. Liquidating them within 5 s takes 7,000 batches a second at this budget. `PriceGapTest` checks the same property on a smaller state.

## An independent test

A model that did not write the change tested it.

| Find | Fix |
| --- | --- |
| After an outage of 6 s an old index was still fresh. A hedged account had 5,000 at the mixed marks and 2,000 at the true ones. It lost 2,400 to an accomplice, and the fund paid 400 | An outage makes earlier reports stale, so short and long outages now have one rule. A leveraged resting order that is hit before the next report is cancelled |
| Cancel-only mode, which the runbook recommends, froze the marks between two reports. After the grace period a counterparty paid a haircut of 1,000, although every source had reported | An outdated mark follows the index until it is current. A halt still freezes it, since the administrator may distrust the index |
| With ten stops in each market, `ReportOrderPropertyTest` fails: the order of reports decides which stop reaches the book first | All triggers pause, as below |

A first attempt deferred every due stop until all markets had reported, and still failed at seed 5. A deferral is state: deferred stops fire by (round, order id) and due ones
by price, so the order of reports still showed. A pause changes no state. It also covers markets that have stops but no open interest, and the scan waits with it, since it uses the same books.
With ten stops of both sides in each market the test passes 150 seeds. The cost is that a source that does not return delays every stop until the grace period ends.
No report can move a halted market's mark, so that market delays only its holders' stops.

On real processes with the first two fixes, a hedged account went through eight outages, each with a fall of 7% and 2 s between the two markets' reports. Operators, a majority and the gateways
were paused, the gateways were cut off, a majority, the gateways, and all operators and gateways were killed, and the last outage ended in cancel-only mode. No position or total equity changed.
