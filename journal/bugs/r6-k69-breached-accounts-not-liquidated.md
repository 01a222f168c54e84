# One update breached 62,560 accounts, and 62,550 were liquidated

State: no bug found in the engine.

A review by a model found the two figures in [the measurements](../final-measurements.md) of `large.toml`. That run's state was not kept, so the ten accounts cannot be read.

**Explanation.** The two counts need not agree. The load generator counts an account as breached at the gap's prices, and as liquidated at a forced fill. The scan took 6.5 s, and the workload reports new prices every second, with a noise of 3 basis points.
The scan judges each account at the marks of its visit, so one that was barely under its margin can have it again by then. An online trader can also close or deposit first, and the generator's model of its cash is approximate.

**Test.** `PriceGapTest.breachedAccountKeepsItsPositionsOnlyIfThePriceRestoresItsMargin` lets four markets fall by 12.9% under 6,000 accounts. At constant prices every breached account trades.
After a recovery of 3 ticks some do not, and each of those has its margin at the new price. An [earlier run](../outage-prices.md#whether-a-large-gap-leaves-accounts-under-their-margin) at constant prices liquidated 74,905 of 74,905.
