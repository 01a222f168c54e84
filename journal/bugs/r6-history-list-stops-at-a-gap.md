# A history list without a period stops at a gap without a mark

State: fixed.

**Found by** a model, from reading the code.

**How it showed.** Without `startTime`, a list had only the rows after the archive's last gap, and looked like the whole history.

**Cause.** `HistoryWindow` dropped the earlier rows, and a JSON array has no place for a mark.

**Fix.** Each row of a list that a gap shortens has `completeFromTime`. A candle has that time as its last element, which Binance does not use.

**Rejected.** An error would take these calls from a quiet account for as long as the gap lasts, which can be for good.

**Cost.** A client must read the field to notice.

**Test.** `HistoryCallTest.endsTheLatestRowsAtAGapThatOnlyTheFirstPageNames`.
