# found-clients-04: CCXT reports a batch's unknown outcomes as rejections

State: fixed.

Found by an independent model tester, on real processes.

**How it showed.** During a pause of two operators, `createOrders` returned two `rejected` orders, which then rested in the book.

**Cause.** Each item had the code -1007 inside a reply with status 200, and CCXT takes any item with a code for rejected.

**Fix.** A batch of placements or cancels with an unknown item is -1007 with status 504. Its message has every item's reply, and so the client order ids
for a retry.

**Cost.** A client must take the other items' results from that message, or retry them too.

**Test.** `OrderResultsTest`.
