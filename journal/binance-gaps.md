# The last gaps for Binance clients

## What was built

| Gap | Options | Choice |
| --- | --- | --- |
| `MARGIN_CALL` | An event from the risk scan changes the rules and every reader. A read of each account every second costs a round trip for each | The gateway rereads after an account event, or once twice the marks' moves could use up the headroom |
| `orderAmendment` | A row for each amend adds a write for 22% of the messages and for each moved quote | The archive scans the account's events of the order's lifetime. Past 16 pages it is an error |
| Stops of a large account | They were read with all other orders, which takes the SDK 1.2 s for 100,000, and failed beyond 200,000 | `StopsQuery` walks the index that spared stops already need: 8 ms through REST |
| `allAlgoOrders` | The gateway's filter failed beyond 16,000 ordinary orders | The archive filters: 146 ms for 100,000. It still fails beyond 160,000 |
| `updateTime`, `breakEvenPrice`, `bep`, `cr` | The engine would write more at each fill, into a full position record. The archive would become a dependency of the most frequent read | Not built |
| `adl`, `adlQuantile` | Needs a periodic ranking of every position | Not built |

## Single calls

`lucerna bench calls --accounts 10 --duration-ms 400 --launcher bin/lucerna`, with `--orders` 100 and 100,000, which give 1 and 64 sub-accounts. These are
medians in ms of one run each, on 32 idle cores with 5 s of steal. The JVMs are cold, and the account has orders in two markets only.

| Call | Small | Large |
| --- | --- | --- |
| SDK: mass quote of 40 levels | 2.9 | 2.7 |
| SDK: protection, its reset and read, disconnect scope | 1.9 to 2.1 | 1.7 to 1.8 |
| SDK: leverage, margin mode, isolated margin, stop | 2.2 to 2.8 | 2.3 to 2.7 |
| SDK: owner, transfer, risk limits, trading state, cancel that spares stops | 1.9 to 2.6 | 1.9 to 2.6 |
| SDK: margin history; create and delete a key | 6.7; 6.8 | 6.1; 7.3 |
| REST: leverage; margin type, position margin, stop | 16; 7.5 to 8.5 | 12; 7.7 to 8.8 |
| REST: transfer, withdrawal, sub-accounts, keys, deposits | 4.5 to 7.7 | 3.7 to 6.9 |
| REST: positions, symbol settings, fees, margin history, balance proof | 8.6 to 13 | 8.4 to 11 |
| REST: `openOrder`; withdrawal history; `orderAmendment` | 4.5; 23; 13 | 4.7; 20; 18 |
| REST: `openAlgoOrders`; `algoOpenOrders`; `allAlgoOrders` | 11; 5.7; 15 | 7.9; 5.6; 146 |

The medians of the two mass cancels, and of the trading state, are those of repeats that find no order. Not timed: the public calls and streams, batch amends,
fee tiers and owner signatures.

## Real bots

Hummingbot 2.18.0, built from its source, ran in a network namespace with only a loopback device. Its `binance_perpetual` connector had new URL constants, and
its position executor had the default terms of `scripts/v2_executors_qa.py`. It opened a long and a short with a limit order, placed the take-profit order, and
closed each by its stop-loss. Its total balance equalled the exchange's to the unit. Its available balance follows only its REST poll, by its own design.
The driver called the script's action loop, turned off the rate oracle and the gateway monitor, and replaced two modules that the run does not use, `aiomqtt` and `aioprocessing`.

freqtrade has not run, because Python's CCXT could not be installed. Its calls are only replayed through CCXT for JavaScript.

## Independent test (model-labelled)

One cluster of real processes started on b9a7f895 and was upgraded live. No call gave a wrong or truncated answer.

| Subject | Tried | Result |
| --- | --- | --- |
| Mixed releases | A new gateway before old operators and an old archive; `StopsQuery` at an old gateway | The lists of stops and amends were complete. The query was `MALFORMED`, and no server stopped |
| `MARGIN_CALL` | An isolated short after a kill of the leader, and a cross long during its pause, at two gateways | One event each within 1 s of the price. Another failover added none, and the repeat came after 60 s |
| `orderAmendment` | Fills, a self-trade, a rejected amend, a fired stop, another account's order, and seven lifetimes around a hole | Correct. Each lifetime that met the hole was error -1127 |
| Limits | 15,990 and 16,010 amends; 150,000 and 165,000 orders | Complete, then error -1127 |
| Eviction of account streams | A build with `RETAINED_COUNT` 0 and a history of 64 KiB, two kills and a pause of the leader | Over 170 evictions at each operator, 84 subscriptions, 193 resumes and 44 marked gaps. No unmarked or needless gap, duplicate or wrong sequence |

An amend to at most the filled quantity cancels the order and leaves its terms, so its row shows equal values before and after.
