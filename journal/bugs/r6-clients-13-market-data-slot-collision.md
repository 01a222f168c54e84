# A session on slot 32,768 ended the market data of the session on slot 0

State: fixed.

**Found by** a model tester.

**How it showed.** A second client on the first slot that the manual names for market data froze the first client's `watchBook`.

**Cause.** The SDK opened its market data connection on slot `32,768 + slot`, which no page said.

**Fix.** It uses `65,535 - slot`, and the manual says so.

**Cost.** A key that has used the earlier SDK gets one more session for each slot.

**Test.** `AsyncSessionTest.marketDataLeavesTheFirstMarketDataSlotsToPrograms`.
