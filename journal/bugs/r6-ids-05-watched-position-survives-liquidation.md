# CCXT's `watchPositions` keeps a position that a liquidation has closed

State: fixed.

A model tester showed it in 4 of 9 liquidations below the bankruptcy price. The stream has every event, and `positionRisk` is right.

**Cause.** For each insurance payment, `AccountUpdates.publishBalance` flushed the intermediate position at once. CCXT returns only the first event of a socket read.

**Fix.** A position that is sent within 50 ms of another `ACCOUNT_UPDATE` is sent again once there has been none for 50 ms.

**Cost.** One more event after such a burst, with the reason `ADJUSTMENT` and no change of cash.

**Test.** `AccountUpdatesTest.startsTheLastReadOfALiquidationWithTheClosedPosition` and `repeatsThePositionsOfAFundingInSeveralMarketsWithTheLatestCash`.
