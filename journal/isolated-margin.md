# Chosen leverage and isolated margin

freqtrade's generated configuration sets isolated margin and leverage 1 before each entry, and Hummingbot's sets leverage 20. Both calls were refused, so neither bot could trade.
[The manual](../docs/positions.md) describes the result.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What an isolated position is | An account record of its own, so the fill check, funding, liquidation, deleveraging, gain holds and the insurance cap needed no change | A margin field in each position, which every one of those would have to read |
| Its id | The highest public id plus the index of its setting, so no input can name it, and no map or counter is needed | The next free id, as for a sub-account: a deposit can create any account, and would have credited a stranger's position |
| Where the holder appears | Only in events, client order ids, fee tiers and risk controls | The holder's id in each order, which would have changed every step of matching |
| `cash` in events and replies | The total, so statements, the archive and older clients stay right with no change | The cross cash, with a second ledger for each position |
| The new fields of a fill | Only for accounts with a setting, so other fills keep their bytes | 17 more bytes in every fill, and a downgrade of each under earlier rules |
| When margin moves | Before the checks of an order, and back after each command | At the fill, which needs checks and dry runs across two accounts |
| The margin of orders | Summed over at most 200 orders, each at its price | The open lots at the mark, which is too little for a sell far above it |
| A position beyond its leverage's bracket | More margin, since the tiers are marginal | Binance's rejection |

Three first designs were wrong:

- Returning cash by the withdrawal rule keeps a tenth of the notional. A market order, which reserves up to the edge of the price band, would have turned leverage 20 into 10. The automatic release keeps the margin of the cost instead.
- Reserving exactly the initial margin cancels a resting order at the highest leverage as soon as the mark is one tick past it. Orders now reserve at least 1.5 times the margin of the tiers.
- Triggers fire before the risk scan. So after a gap, a stop that adds to the position would have drawn the holder's cash into a bankrupt account. Nothing moves to an account under its maintenance margin.

One id above 2^26 would also have made the account table count as sparse, which ends its huge pages. The isolated range is claimed without that.

A setting is never freed, because its index is an id. There can be 2^25, and none is created under memory pressure.

## Cost

The engine's reference mix ran with 100,000 resting orders, before and after both isolated margin and position stops. The two builds ran at the same time on a busy machine. Each figure is the median batch time in µs.

| Pair | Before | After | Change |
| --- | --- | --- | --- |
| 1 | 136.8 | 141.7 | +3.6% |
| 2 | 144.0 | 142.2 | −1.3% |
| 3 | 144.4 | 146.3 | +1.3% |
| 4 | 136.8 | 138.9 | +1.5% |
| 5 | 141.6 | 142.6 | +0.7% |
| 6 | 141.6 | 136.2 | −3.8% |

The mean change is +0.3%. The spread is wider than 2%, so these runs cannot rule out a cost of that size. The output stays at 222 bytes a command.

## An independent test

A model that did not write the change tested it. The findings and verdicts are model-labelled.

| Find | Fix |
| --- | --- |
| A replayed `positionMargin` call moved its amount again | `AdjustMargin` has the client id of a transfer. Over REST, the signature is the default id |
| The margin of an order cancelled in a halt, in cancel-only mode or after an outage stayed after the market resumed: 2,200 where the position needed 200. A later gap could take it all | The release awaits the market. Deferred releases are sorted by market, so a long halt costs one search a batch |
| A read-only key could no longer select the leverage and margin mode in force | That succeeds again. `symbolConfig` keeps the `read` scope, because it now reads the account |
| `HaircutAuditor` did not run with isolated margin | It audits the cross and the isolated profit apart, for accounts that isolate one market. It found no violation |

With default limits, 120 owners on both sides of three gaps drew half of the fund, which is the default cap. Their deficit has no default bound, and the winners of the gap pay the rest.

The changed assertions of `CallEffectTest`, `ClientCompatibilityTest` and the CCXT, Binance and conformance scenarios each replace a refusal of the new feature with another refusal.
`SchemaEvolutionTest` uses another free template id, and `RecordedDataTest` the header of its recorded version. `StreamAuditor` and `Collusion` compute the same values without isolated margin.
`InvariantChecker` allows no remainder only for a stop that closes its position. None is less strict.
