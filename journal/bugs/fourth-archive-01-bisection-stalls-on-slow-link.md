# fourth-archive-01: the search after a hole stalls on a slow link

State: fixed.

Found by an independent model tester, on real processes. The fix of [third-archive-01](third-archive-01-archive-skips-kept-entries.md) caused it. That fix stays, because the earlier bug widened the gap on any link. With 8 s epochs and 13 Mbit/s, 1.3 times the log's rate, the first hole had 2,305 to 5,152 positions, and 1,551 and 2,253 before the fix.

**Symptom.** On a link that is little faster than the log, an archive that returns with a hole can search for a minute while the operators prune, which widens its marked gap.

**Cause.** `LogCopier` granted each probe a window of 4 MiB, of which it used one entry. The next probe queued behind the rest.

**Fix.** A stream that starts during a search, for the end of a hole or for the last common entry, requests one entry. Its window opens once that is merged.

**Cost.** One more round trip for the stream that ends a search.

**Test.** `LogCopierTest.transfersOneEntryForEachProbeAfterAHole`.
