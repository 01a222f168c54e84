# `remove-archive` accepts a remaining archive that lags

State: fixed.

**Found by** a model tester, as a lead.

**How it showed.** The tester reported no run with a hole. By reading, an archive that had been cut off for some seconds let the other be removed without `--accept-loss`, and the operators could prune what only that one had.

**Cause.** The check allowed a lag of 15 s, or 1 s more than the removed archive's, and compared no positions.

**Fix.** A remaining archive counts only once it has reached the position that the operators and the removed archives reported at the command's start. The command waits 3 s for that.

**Cost.** If neither an operator nor the removed archive answers, the command needs `--accept-loss`. An archive that is cut off after the check, while the removed one still runs, is not covered.

**Test.** `LayoutCheckTest.archiveRemovalNeedsAnArchiveThatHasReachedTheOperators`.
