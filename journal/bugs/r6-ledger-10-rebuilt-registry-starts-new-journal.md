# A rebuilt registry host started a second journal

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A host without its marker file appended a key change before the first receipt arrived. The operators' copies no longer continued the journal, and the runbook then discarded every wallet.

**Cause.** A journal with one entry and no marker skipped the check of receipts.

**Fix.** That exception is deleted. A new exchange is confirmed once every operator has answered without a receipt.

**Cost.** A new exchange takes its first deposit only after all its operators have reached the registry once.

**Test.** `JournalConfirmationTest.startsNoSecondJournalBeforeEveryOperatorHasAnswered`.
