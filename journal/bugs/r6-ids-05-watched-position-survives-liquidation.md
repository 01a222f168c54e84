# CCXT's `watchPositions` keeps a position that a liquidation has closed

State: open.

A model tester showed it in 4 of 9 liquidations below the bankruptcy price. The stream has every event, and `positionRisk` is right.

**Cause.** For each insurance payment, `AccountUpdates.publishBalance` flushes the intermediate position at once. CCXT returns only the first event of a socket read.
Sending the latest positions again 50 ms after such a flush should fix it. No fix has been tried.

**Test.** `AccountUpdatesTest.startsTheLastReadOfALiquidationWithTheClosedPosition`, an expected failure.
