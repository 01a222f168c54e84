# Stops tied to a position

A reduce-only stop outlasted its position and could hit the next one, and freqtrade's stop-loss follows the last price by default. [The manual](../docs/positions.md#stops) describes the result.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The message | A third placement with flags and a callback, so the other two keep their checks and older clients still decode the trigger kind | New values of `OrderFlags` and `TriggerKind`. An order's 16 attribute bits are all in use |
| The event | Two more fields, only for an order that has such terms | Five more bytes in the most frequent event |
| When a tied stop ends | In the trimming that follows every order, from an index with at most 32 for a position | A mass cancel, which cannot select orders; a walk over up to 1,024 untriggered orders at each fill |
| A tied stop without a position | Rejected, so every tied stop has a position and needs no state of its own | Waiting for the entry's first fill |
| The size of a stop that closes the position | Fixed by its first firing with a fill | The position's size at each retry, with which its filled notional has no bound |
| Following an extreme | A second index, by the next price that is an extreme, and 1,024 moves a batch | Every trailing stop at each price, which is unbounded work in one batch. Groups by extreme with mergeable heaps would take constant time, but need a snapshot format of their own |
| Noticing a last price | One test in each trade | A pass over the markets that have such a stop, in each batch |

The cost of the bounded following: with over 1,024 trailing stops at a new extreme, the later ones miss a price that is replaced within those few batches. Such a stop fires later, never earlier.

## An independent test

A model that did not write the change tested it, so these results are model-labelled. The command line placed each kind of stop after a live upgrade from b9a7f895,
and the trailing stops kept their extremes through a restart of all servers. `--activate-at 0` selected the present price, and is now refused.

A cluster's log of 435,627 messages with isolated makers and last-price stops began no window in `replay --threads 4`, because its backlog was too short.
With windows forced in a temporary build, 11,850 commands ran in 4,179 windows, and the digests were those of the serial replay.
