# new-ops-12: a damaged oldest snapshot makes an operator useless as a source

State: fixed.

A model review suspected it, and the test confirmed it. `restore`, `backup` and `replay` chose the oldest snapshot that the log continues, and
failed on its first damaged chunk, although a later snapshot was intact. `restore` has no option to select another.

They now verify the chunks first, and take the next snapshot with a warning. A snapshot that `--from-epoch` names is never skipped.

Cost: one more read of a snapshot each time that a source is opened. `RestoreTest.startsFromALaterSnapshotIfTheOldestIsDamaged` shows it.
