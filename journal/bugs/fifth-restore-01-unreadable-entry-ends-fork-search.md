# fifth-restore-01: an archive with a hole or a damaged block keeps entries of an abandoned history

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** An archive returned after a restore, while the cluster's position was in a range that the archive could not read. `history fills` then returned 65 fills of the abandoned history, and no gap.

**Cause.** `EntryMerger` took an entry that it could not read for a common one, which ended the search for the fork.

**Fix.** The next readable entry decides. If it differs, the archive keeps only what a registered checkpoint confirms, as it does when the operators have pruned the fork.

**Cost.** Valid entries after that checkpoint move to `abandoned` too, and are copied again only if an operator holds them.

**Test.** `EntryMergerTest.takesNoMissingEntryForACommonOne`.

**Leads,** from reading alone. If no readable entry follows the unreadable ones, nothing is compared. `LostKeyChanges` gives no warning for entries after a hole that no snapshot follows.
