# Rejections defeat the search for margin waivers

State: open. The reported case is fixed.

A model tester showed it on real processes. In a log of 9953d830, one account had 11 correct rejections before the fill that a [stale cache](r6-engine-01-leverage-cache.md) allowed. The restarted operators made 64 attempts, and refused to serve. A restore from an archive keeps the fill.

**Cause.** `MarginWaiverSearch` followed each run of an account's checks to its end, from every start, so k earlier rejections cost k(k+1)/2 + 1 attempts.

**Fix.** It tries the runs that start at each account's first check before any other, shortest first. Another account's rejections then cost one attempt for each waived order, however many they are.

The limit of attempts is 64, or four for each account with a failed check if that is more, so one account's waivers are found after any number of other accounts' rejections.

**Cost.** A mismatch with another cause is reported after that many replays. A long run that follows a rejection of its own account is found later than before, and may not be found.

**Rejected.** Dropping the checks that follow a rejection of their account. The code of 9953d830 does not show that a rejection always renewed the cache.

**What stays.** Waivers of several accounts among many accounts' rejections still exhaust the attempts. One hash cannot identify one of exponentially many subsets, so a full fix needs the archive's hashes of each entry.

**Tests.** `MarginWaiverSearchTest.findsARunAfterRejections`; three of its four cases fail without the fix. `findsOneWaiverAfterRejectionsOfManyAccounts` was an expected failure, and `findsWaiversOfTwoAccountsAfterRejectionsOfManyAccounts` is one.
