# fourth-archive-01: the search after a hole stalls on a slow link

State: open.

Found by an independent model tester, on real processes. The fix of [third-archive-01](third-archive-01-archive-skips-kept-entries.md) caused it. That fix stays, because the earlier bug widened the gap on any link. With 8 s epochs and 13 Mbit/s, 1.3 times the log's rate, the first hole had 2,305 to 5,152 positions, and 1,551 and 2,253 before the fix.

**Symptom.** On a link that is little faster than the log, an archive that returns with a hole can search for a minute while the operators prune, which widens its marked gap.

**Cause.** Probably the window: `LogCopier` grants each probe 4 MiB, and the next probe queues behind the unused entries. It was not traced.

**No fix was tried.**

**Test.** None.
