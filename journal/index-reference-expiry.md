# References in the history index under a retention

**Problem.** RocksDB deletes each row by the time of its write. The row for a client order id was written at the placement, and the order's row
at each event. A model tester found that an order which had rested beyond the retention and just filled "did not exist" by that id.

**Options.** Writing the reference at every event adds a row for each update of each order. Writing it at the closing event misses
partial fills. Neither was measured.

**Decision.** Rows outlive the retention by 120 s, and an event repeats the reference unless the writer saw the placement within that time.
Short-lived orders cost nothing more, and the rule replaces the special case for orders that were placed during a gap.

**The other references.** An order also outlives its rows of `FIRST_ORDER_IDS`, which could put it into a period before its placement. A period
that ends before the retention now has only its gap. A missing row of `ID_TIMES` already gave a creation time of 0 and a gap. The remaining
rows are written with their targets or after them.
