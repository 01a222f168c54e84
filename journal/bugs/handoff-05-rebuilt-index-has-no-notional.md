# handoff-05: a rebuilt index has a notional of 0 for orders of rules version 2

State: fixed.

Found by an independent model tester, on real processes.

**How it shows.** An order was filled during a short period under rules version 2. After an upgrade and a rebuild of the archive's index,
its row had `filledNotional` 0 and no gap.

**Cause.** Events of version 2 have no notional, so `OrderReader` computes it from the market's unit. `HistoryIndexer` stores units only if
one of its batches ends under version 2, and one batch of a rebuild can span that whole period.

**Fix.** Every batch that has an entry under version 2 stores the units, whatever the rules at its end. So does the first batch after a start,
which repairs an index that an earlier release rebuilt.

**Cost.** None.

**Test.** `ScriptedHistoryTest.rebuildsTheNotionalOfAnOrderFilledUnderRulesVersion2`. The tester's script stops at its set-up, because an
exchange goes back only one rules version at a time. A copy that goes through version 3 first gave the right notional after 3 of 3 rebuilds.
