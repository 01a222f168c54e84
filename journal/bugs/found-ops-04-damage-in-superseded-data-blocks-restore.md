# found-ops-04: damage in data that a snapshot supersedes blocks restore

State: fixed.

An independent model tester flipped one bit on the only surviving operator, in an old log entry or in the older snapshot. `restore` refused that source,
and `backup` failed or wrote a copy that ended at the damage. A model review had suspected the second case.

The commands took the oldest start and the longest valid prefix of the log, without a fallback. They now skip a snapshot with a damaged chunk. If damage
keeps the log from reaching the newest snapshot, the reader steps over the damaged entry, or goes on with the next file, and the log starts there. If it
still ends early, as when the length of an entry in the last file is damaged, the newest snapshot is the start and the damage is reported.

Searching that file for the next valid entry was rejected: a recycled file holds old entries whose checksums chain too, and their indexes are unknown.

Cost: one more read of a snapshot each time that a source is opened. An archive that needs the entries before the damage gets a hole.

`RestoreTest.readsPastDamageThatASnapshotSupersedes` and `startsFromALaterSnapshotIfTheOldestIsDamaged` show it.
