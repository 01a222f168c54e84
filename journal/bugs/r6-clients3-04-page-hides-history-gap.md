# The page shows a list that a gap has cut as complete

State: fixed.

**Found by** a model tester.

**How it showed.** After `declare-lost archives`, its transfers had only the withdrawal after the gap, without a note.

**Cause.** The page ignored `completeFromTime`.

**Fix.** Each history table names that time.

**Cost.** None.

**Test.** "says that a list ends at a gap in the archive" in `trading-page.test.js`.
