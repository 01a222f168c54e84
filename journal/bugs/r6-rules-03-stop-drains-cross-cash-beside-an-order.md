# Beside a resting bid, a stop drains cross cash into an isolated position

State: fixed.

A model tester showed it on real processes. An isolated long with 1,015 had a take-profit, a stop and a bid of one lot. The stop closed one lot at each price, and the account lost 3,458.

**Cause.** After [the first fix](r6-engine-02-deferred-stop-drains-cross-cash.md), any fill kept an order's top-up. The bid then needed the whole initial margin, so nothing returned.

**Fix.** An order that cannot rest keeps its top-up only if its dry run opens lots. A fill-or-kill order keeps it too, because it must fill as its dry run did.

**Cost.** Closing fills are checked with the position's own cash, as those of a lone stop are. The dry run of an order that is larger than the position can be as long as its execution, and is not charged.

**Test.** `IsolatedCashTest.stopThatOnlyClosesLotsMovesNoCashBesideABid` failed before the fix.
