# r6-user-01: CCXT's `watchPositions` keeps a wrong size

State: fixed.

**Found by** a model tester, with CCXT on real processes.

**How it showed.** After an order with five fills, the last size that `watchPositions` returned was wrong in 18 of 24 cases.

**Cause.** The stream sent an `ACCOUNT_UPDATE` for each fill and each automatic move of margin. Of the events in one socket read, CCXT returns only the first. No test called `watchPositions`.

**Fix.** `AccountUpdates` merges position changes for 2 ms, and then keeps 50 ms between such events. A change of cash with an amount is not merged, and first flushes the pending positions.

**Cost.** `ACCOUNT_UPDATE` follows the order's own events, by about 2 to 50 ms. A client that does not read its socket for 50 ms, or a change of cash within that time, can still put two events into one read.

**Test.** `AccountUpdatesTest`, and `Bots.checkWatchedPosition` with the real client.
