# kb29: accounts seemed to stay below their maintenance margin for minutes after price gaps

State: fixed.

It is no bug of the engine. Two bench runs with 440,000 accounts reported a `liquidation_s` of 524 and 581. The bench derives that figure from the stream of fills, which had a gap.

**Check.** `PriceGapTest` reads the engine's state instead. Pairs of accounts hold positions at a leverage of up to 10 in four markets with a thin book and an empty
fund. Three gaps of 20%, 35% and 50% follow, and a price report in every batch keeps requesting scans. With `-DaccountCount=440000`, no account was more than 1% of its
maintenance margin below it 44,000 batches after each gap. The whole test took 15 s on a loaded machine. The 1% allows for the last report's move of one tick.

A new report does not restart a scan, so every account is reached. An account stays below its margin by design only in a grace period, or while all its positions are in
markets that are not live.

**Not shown.** The bench's own runs were not repeated, so the cause of their figure is not confirmed.

**Cost.** None.

**Test.** `PriceGapTest`, with 6,000 accounts by default.
