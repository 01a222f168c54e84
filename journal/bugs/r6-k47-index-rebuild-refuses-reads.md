# An archive refuses history reads while its index trails

State: open.

**Found by** a model review of the open bugs.

**How it showed.** Reads are refused after the fill of a hole, after a handoff to new rules, and at 1,000,000 requests a second. Two archives that fill each other's holes refuse at the same time.

**Cause.** A late fill makes the index start again before the hole. At that rate, indexing is slower than the log.

**Possible fix.** Index only the filled range, and keep serving the other rows. There was no time to attempt it.

**Test.** `HoleFillingTest.indexStaysCurrentWhileAnOldHoleIsFilled`, an expected failure. It covers only the fill.
