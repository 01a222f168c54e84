# The index guard

## The problem

On 2dc7f208, with default settings, a market's only source reported 6,000 for 60,000 for one second. All three longs lost everything, one of them at a leverage of 1.2,
and the fund lost half. No alarm was raised, and nothing reverses a liquidation. A second source did not help: the median of two is their mean, 33,000.

The goals were that such a price changes no balance, and that a real fall of 30% still liquidates within 5 s, also with one source.
The [rule](../docs/trading-rules.md#the-index-guard) was written before the code. The options below were judged on worked cases, most of which are now in `IndexGuardScenarioTest`. Only the chosen ones were built.

## What the market does meanwhile

| Option | Verdict |
| --- | --- |
| Ignore the report, and stay live | In a real fall, two accounts of one person take opposite positions with leverage at the old mark, and the fund pays |
| Move the index by a capped step for each report | Ten reports a second still walk it to the wrong price |
| A new market mode | Every rule that asks whether a market is live would need a second case |
| Make the index stale | Chosen. Liquidations and stops pause, and positions get no leverage. Two conditions of `Market` changed. It applies with `indexTimeoutMs=0` too, because such a market has the same loss |

## The threshold

A flat 10% lets a wrong price of 9% liquidate every long at a leverage of 10, and bankrupt those at 20. The default is therefore the first tier's maintenance rate, which an account
that may keep its position can lose. It is at least 1%, so that noise between sources does not pause a market with high leverage, and at most 10%, because stops fire in a market with low leverage too.
The stored value 0 selects it. So markets from earlier rules have the default without a conversion, and `SetMarket` of an earlier SDK does not reset it: the threshold has a command of its own.

## One source

| What a move is measured from | Verdict |
| --- | --- |
| The previous index | 90 steps of 1% pass |
| An anchor that is renewed every 3 s | Twice the threshold passes within a millisecond, across a renewal |
| The lowest and highest index of this period of 3 s and the previous one | Chosen. No two indexes within 3 s differ by more than the threshold, unless a confirmation lies between them |

| When a move has lasted | Verdict |
| --- | --- |
| A timer of 3 s | A source that reports one wrong price and dies is believed. So only a report confirms |
| Reports on the same side for 3 s | One wrong price at the end of a real fall of 8% counts in full |
| Reports within the threshold of each other for 3 s | A fall of 3% a second for 10 s liquidates nothing for 13 s |
| The least extreme report since the move began | In a fall of 10% and, 0.1 s later, 20% more, the second part counts after 5.9 s |
| The least extreme report of the last 3 s, from a queue of one report in 500 ms | Chosen. Each part of a move counts 3 to 3.5 s after its report, plus the time to the next report |

The last choice has a cost. While the only source keeps falling faster than the threshold in 3 s, the market is live at a mark that is 3 s old, which at first [gave leverage](#independent-test-model-labelled). The other
choice was to liquidate nobody until the fall slows, which turns every margin into a deficit. A second source removes both.

An outage drops the queue, since a report from before it and a resent one after it could both be from one wrong second. A stall of 3 to 5 s is no outage, and reports carry no time of
their own, so such a pair still confirms a move of a single source.

A market's first price counts at once. Nothing can be compared with it, and the market has no order yet.

## Several sources

The research proposed that two keys report a move for 3 s. The wait was dropped: with three sources the median already lies between two right ones, and each second of a real gap adds to the deficit.

The first design checked the sources only for a large move. One of two sources could then walk the mean anywhere, in slow steps. So the middle two must always agree, and one wrong source moves the mean by at most half the threshold.

Two sources that disagree stay unconfirmed without a time limit. One that jumps and one that is stuck in a real fall give the same reports, so following either can be the loss. If both have moved to the same side, the smaller move counts;
otherwise two sources that take turns in a fast fall would never agree.

`ConfirmIndex` names a price, so that it cannot confirm a later report than the administrator saw. It only selects among the sources, so a typing error sets no index.

## The alarm

A wrong second ends between two scrapes of the metrics. So the state counts unconfirmed moves, and the alert fires on a rise of that count too.

## Tests that apply a gap

The load generator reports through three keys, so its gaps take one update under the default threshold. With two keys, a move within the threshold would take two updates of the mean.
Tests of what follows from a gap set the threshold to 1,000,000, at which the engine behaves as under rules version 6.

## Independent test (model-labelled)

A model that wrote none of the guard listed five markets on 2dc7f208, upgraded that exchange live, raised its rules, and reported prices through the SDK. Each case ran once, on shared cores, with the default threshold and timeout.

| Case | Result |
| --- | --- |
| The only source reports 10 for 100, for 1 s | No balance changed, and the stop stayed. In a later such case `cluster status` named the market |
| It reports a fall of 30% every second | Liquidated after 3.2 s |
| It reports 94, and 70 from 2 s later | **A bug, now fixed.** The market was live at 94 while everyone knew of 70. Two accounts with 2,200 opened opposite positions and ended with 3,739; the fund paid 1,545 |
| One of two sources stops, and the other reports the fall | Liquidated after 13.1 s, which misses the goal of 5 s. A stopped source and a right one beside a wrong one give the same log, so this stays |
| Two wrong reports are sent together, and all operators pause for 3.2 s between them | Liquidated at the wrong price. The log equals that of a source that reports every 3 s, so this stays. With a request lifetime of 1 s the move remained unconfirmed |
| A wrong first price | It counts, and the right one replaces it after 3 s |

The fix adds no state: a market lags while it has waiting reports, and then opening fills, withdrawals and releases of isolated cash keep the positions' notional.
A first version left out isolated accounts, whose cash returns by itself, and which can borrow the margin of a second order for one fill. Making the market stale instead would have stopped its liquidations.
Trades away from the mark can still move an earlier position's spare equity to another account. That gives no more than holding the highest leverage before the gap.
