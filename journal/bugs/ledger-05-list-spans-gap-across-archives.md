# ledger-05: a REST list spans a gap if two archives answer it

State: open.

Found by an independent model tester, on real processes.

**How it shows.** An archive with a gap answered the first page of `v1/userTrades` and was killed. A complete archive answered the second.
The reply had status 200, and lacked 200 fills in its middle. The tester also saw that a gateway stays with an archive that has a gap,
although another one is complete.

**Cause.** `HistoryWindow` checks only the gaps of the last page, and any archive may answer each page.

**Fix.** No fix has been tried yet.

**Test.** `HistoryCallTest.refusesOrCompletesAListWhoseFirstPageHasAGap` is an expected failure. It does not cover the choice of the
archive.
