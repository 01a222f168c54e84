# reports-04: Binance's SDK cannot send a batch of 100 orders

State: fixed.

Found by an independent model tester.

**How it showed.** A batch of 70 orders or more was error -1130.

**Cause.** The SDK puts the batch into the query string, and the request line was limited to 16 KiB.

**Fix.** Its limit is that of the body, 64 KiB.

**Cost.** A connection can hold 48 KiB more of an incomplete request.

**Tests.** `ClientCompatibilityTest.acceptsAFullBatchInTheQueryString`, and "places a batch of 100 orders" with the SDK.
