# ledger-05: a REST list spans a gap if two archives answer it

State: fixed.

Found by an independent model tester, on real processes.

**How it shows.** An archive with a gap answered the first page of `v1/userTrades` and was killed. A complete archive answered the second.
The reply had status 200, and lacked 200 fills in its middle. The tester also saw that a gateway stays with an archive that has a gap,
although another one is complete.

**Cause.** `HistoryWindow` checks only the gaps of the last page, and any archive may answer each page.

`HistoryPagingTest` found a second cause. A cursor is a time and an ordinal, and archives number a millisecond's rows differently at the end
of a gap and for imported fills. Neither need be a gap for the account, so a change of archive there dropped or repeated rows silently.

**Fix.** `HistoryWindow` collects the gaps of all pages. An archive reports the cursor's millisecond as a gap if the cursor names none of its
rows. The opening balances of a gap share one ordinal, so two archives that resume at one checkpoint number the later rows alike.

After a reply with gaps, `ArchiveLinks` asks one other archive, and prefers the one that lacks less. It does so at most every 10 s, because with a
retention nearly every reply has a gap. Until then a call can still be refused for a gap that another archive does not have.

**Cost.** Up to six point reads for each later page of fills or of the ledger. If the other archive is silent, the read that
compares them waits 2 s.

**Test.** `HistoryCallTest.refusesOrCompletesAListWhoseFirstPageHasAGap`, `endsTheLatestRowsAtAGapThatOnlyTheFirstPageNames`,
`HistoryPagingTest` and `ArchiveChoiceTest`.
