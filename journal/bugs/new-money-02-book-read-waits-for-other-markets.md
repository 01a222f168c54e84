# new-money-02: a book read waits for another market's mass cancel

State: fixed.

Found by an independent model tester, on real processes. It is a side effect of the fix of reports-07.

**How it shows.** Eight accounts mass-cancelled 99,840 orders each in one market, and an account with a higher id its single order in
another. `v1/depth` of the second market got status 503 after 5 s. The removal took 15 to 27 s on a loaded machine.

**Cause.** A book read waits until its market has no voided order. `OpenOrders.findNextRemoval` removes them in the order of account ids, 16
in an idle batch, whichever market a read waits for.

Also, the check for such orders examined 1,000 accounts at most, and beyond that made the reads of every market wait.

**Fix.** A second index orders the voided sides by market, so the check is exact. Under rules version 4 the markets take turns at the start of each
slice. A market's removals then need at most as many times their own batches as there are markets with voided orders.

**Cost.** One more tree entry for each voided side, and one more field in the snapshot. The events of a mass cancel in several markets are
interleaved by slices. The time was not measured.

**Tests.** `VoidedBookReadTest.bookReadDoesNotWaitForTheVoidedOrdersOfAnotherMarket`, whose read waited for 624 batches, and
`bookReadDoesNotWaitForManyAccountsOfAnotherMarket`.
