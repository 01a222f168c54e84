# stall-feed-check-skipped: one gap in the feed ends the bench's comparison of all markets

State: fixed.

**Found in** three full-size bench runs of 4cf8e2c, each of which left the comparison of acknowledged orders with the feed undone.

**Cause.** A subscriber had one flag for all markets.

**Fix.** A gap excludes only its market, and only if every subscriber had one there. The report names those markets.

**What it does not give.** An archive has the accounts' events and the trades, but no order-level market feed, so it cannot fill a gap. In an excluded market, the final read still checks every open order.

**Cost.** None.

**Test.** `PlantedBugTest.gapInOneMarketHidesNoLostOrderOfAnother`.
