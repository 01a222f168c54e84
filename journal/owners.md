# Sub-accounts, risk controls and fee tiers

A firm could not separate its strategies, stop its own program, or earn a rebate. [The manual](../docs/firms.md) describes the result.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a sub-account is | An ordinary account with a side record, so margin, liquidation, streams and history stay written once | A second id in every position and order |
| Finding that record | One bit for each account id, behind one flag for the exchange | A field of the account record, whose first cache line is full |
| A created key's secret | The gateway adds it to a reply, for the creating key alone | In the result, which the snapshots would hold |
| Ids after a restore | The gateway writes the lowest allowed id into the command | The engine's next id, which would give a lost key's secret access to another account |
| Reading a sub-account | A login that names it, so every query, stream and statement works unchanged | An account id in each query and event |
| An owner's position | Summed over its accounts for each order | A cached sum, which every fill and cancel would update |
| What a position limit counts | Open lots plus a position of the same side | Net exposure: a reduce-only fill raises that, so repeated closes would evade the limit |
| Blocking a key | Cancels the resting orders of its whole account | A key id in each order, whose record is full |
| Rebates | Clamped by each market's rates | A check in `SetMarket`, which would forbid a market without fees |

Two first designs were wrong. `admin create-account` could have issued a stranger's key for a sub-account that took the next id in between, so `SetAccount` refuses
a sub-account. And a stricter state spared a stop that had fired and rested, so matching checks the maker's state too.

## Cost

Both measurements ran on 4 CPUs of a shared 32-core machine under heavy load.

`lucerna benchmark engine --resting-orders 100000 --commands 2000000 --repeats 9` uses none of the features. These are the medians of five JVMs each, in millions of
commands a second, without the check of the maker's state. They show no cost, but the noise is far above the 2% that was allowed.

| Before | After |
| --- | --- |
| 1.90, 2.18, 2.03, 1.87, 1.93 | 1.78, 1.98, 2.39, 2.16, 2.38 |

One run through the test driver, with warm caches and its copies included, took these nanoseconds for each command:

| Sub-accounts | IOC order | Transfer | Change of the owner's state | `OwnerQuery` |
| --- | --- | --- | --- | --- |
| 0 | 411 | | 302 | 628 |
| 4 | 492 | 552 | 310 | 1,779 |
| 64 | 933 | 491 | 545 | 8,838 |

## Independent test (model-labelled)

| Find | Fix | Cost |
| --- | --- | --- |
| A closing order was exempt from the owner's position limits. It could rest, a reduce-only order could close the position, and it then opened the opposite one. Each account could so reach the whole limit | It counts while another account has lots on its side | At the limit, a close must be reduce-only or immediate |
| A `read` key, or a drop copy of a sub-account, cancelled all orders of the key's account through cancel-on-disconnect | Rules version 5 ignores the flag of such a session | A watchdog's key needs `trade` |
| A key could enlarge another key's fired stop, which then traded although the first key was blocked | An amend stores its key | |
| Transfers with client ids grew the shared idempotency table without a bound for the owner, also under memory pressure | They share the bound of rejections | 256 in 10 minutes under memory pressure |
| Each sub-account had its own rate limit, so an owner had 65 times its rate, and lowering its limit left theirs | One budget for the owner | A program can starve the orders and cancels of the others, but not the risk commands |

On a cluster upgraded from b9a7f895, the command line got no foreign account or secret, also under a leader with rules version 4 and during a rotation. A block survived a trading key and a restart.
Reading found no way to create money: a transfer passes a withdrawal's checks and resets the source's scan level, both rates of a trade are clamped at the fill, and each fee rounds up.

Open, from reading only: a gateway of release b9a7f895 forwards a client's own `minId`, with which a `manage` key could take the last key id.

Changed tests: `LongStream` is as deterministic as the permitted `IntStream`. `HaircutAuditor` must subtract transfers, which are no profit. `StopRemainderScenarioTest` and
`DeferredTriggerDifferentialTest` omit only the returns to earlier rules that are now refused, and both engines must agree on those. None is looser.
