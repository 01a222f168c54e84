# Eleven rejections defeat the search for margin waivers

State: open.

A model tester showed it on real processes. In a log of 9953d830, one account had 11 correct rejections before the fill that a [stale cache](r6-engine-01-leverage-cache.md) allowed. The restarted operators made 64 attempts, and refused to serve. A restore from an archive keeps the fill.

**Cause.** `MarginWaiverSearch` follows each account's consecutive checks first, so k earlier rejections cost k(k+1)/2 + 1 attempts.

**What a fix needs.** No fix was built. Another order of the attempts only moves the failure to long runs of waivers. The operator needs the archive's hashes of each entry.

**Test.** `MarginWaiverSearchTest.findsOneWaiverAfterElevenRejectionsOfAnotherAccount`, an expected failure.
