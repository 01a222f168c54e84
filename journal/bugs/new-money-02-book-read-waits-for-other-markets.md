# new-money-02: a book read waits for another market's mass cancel

State: open.

Found by an independent model tester, on real processes. It is a side effect of the fix of reports-07.

**How it shows.** Eight accounts mass-cancelled 99,840 orders each in one market, and an account with a higher id its single order in
another. `v1/depth` of the second market got status 503 after 5 s. The removal took 15 to 27 s on a loaded machine.

**Cause.** A book read waits until its market has no voided order. `OpenOrders.findNextRemoval` removes them in the order of account ids, 16
in an idle batch, whichever market a read waits for.

**Fix.** No fix has been tried yet.

**Test.** `VoidedBookReadTest.bookReadDoesNotWaitForTheVoidedOrdersOfAnotherMarket` is an expected failure. Behind 10,000 orders, the read
waits for 624 batches.
