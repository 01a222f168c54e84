# `remove-archive` accepts a remaining archive that lags

State: fixed.

**Found by** a model tester, as a lead.

**How it showed.** It removed a stopped archive at position 345 without `--accept-loss`, while the other was cut off at 65. No hole followed, because the operators kept their log. By reading, a nearly full log would have been pruned.

**Cause.** The check allowed a lag of 15 s, or 1 s more than the removed archive's, and compared no positions.

**Fix.** A remaining archive counts only once it has reached the position that the operators and the removed archives reported at the command's start. The command waits 3 s for that.

**Cost.** If neither an operator nor the removed archive answers, the command needs `--accept-loss`. An archive that is cut off after the check, while the removed one still runs, is not covered.

**Test.** `LayoutCheckTest.archiveRemovalNeedsAnArchiveThatHasReachedTheOperators`.
