# Trading rules that bound the work of a batch

The problem: one thread executes all markets, so any rule whose cost grows with the state (a mass cancel, a liquidation
scan, a deleveraging ranking) stalls every client. The rules also have to be exact enough for two engines to agree byte
for byte. The options below were compared on paper; only the chosen ones were built, so the rejected ones have estimates,
not measurements.

| Question | Options | Choice |
| --- | --- | --- |
| Mass cancel | Remove at once: a million orders at about 0.3 µs each is 300 ms. A FIFO of cancelled lists: its order must be in the snapshot. An order-id cutoff for each (account, market, side), removed in key order | The cutoff. It needs no cursor, and frees margin in O(markets) |
| Cancel-on-disconnect | Only that session's orders needs a session id and a second list on every order | The whole account, through the same cutoff. It errs toward cancelling |
| Reduce-only trimming | At match time only: the book shows lots that cannot trade. After each fill: a fill-or-kill dry run must then simulate trims | Cap the fill at match time, trim after the order. A dry run needs only a lots and an equity delta for each maker |
| Maker margin at match time | Initial margin with open orders changes with every removal in the same sweep | Twice the maintenance margin of the positions, which is already cached |
| Funding | A whole-unit index for each lot has no remainder, but rounds a 12.5 ppm rate to 0 for a cheap lot | An index in 10^-9 units, rounded for each position, with the fractions summed for the fund |
| Deleveraging ranking | For each liquidation: 20,000 x 100,000 visits. For each market: 120 passes. A window of holders: not the stated ranking | One sliced pass that builds every requested queue, only after the book has failed |
| When the fund pays | When the account is flat: the rest of a partly closed position is then deleveraged at a worse price. Against each position's share of equity: the fund pays the slippage of solvent accounts | After each fill, only while equity is negative and only for the distance from the bankruptcy price |
| Overflow | Saturating sums break incremental caches. 128-bit totals slow every check | A price cap for each market, so that a position stays within 2^53 |
| Client-id window | A count for each account gives a busy maker milliseconds. Time alone is unbounded at peak load | 10 s and 2^20 orders, whichever ends first |

A wrong first guess: the entry check alone seemed to enforce the position limit. It does not, because reduce-only orders
and deleveraging move the position under resting orders, so the limit is also part of the fill check.

Rules versions 1 and 2 are identical: there has been no rule change yet, and inventing one would only add a branch.
