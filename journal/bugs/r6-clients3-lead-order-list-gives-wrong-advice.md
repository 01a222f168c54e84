# The error of an order list before a gap gives advice that cannot help

State: fixed.

**Found by** a model tester.

**How it showed.** `allOrders` for a period that ended before a gap was -1127, with the advice to choose a period outside of it.

**Cause.** An order can change in any later gap, but the list used the text of the others.

**Fix.** The error says so, and names `userTrades`.

**Cost.** None. The call is still an error.

**Test.** `HistoryCallTest.explainsWhyALaterGapConcernsAListOfOrders`.
