# operations-01: an interrupted restore truncates its own source

State: fixed.

An independent model tester pressed Ctrl-C during `restore operator-1-0 --accept-loss`. The repeated command exited with 0,
without 785 of 1,000 acknowledged orders.

The command moved the source's files away, and wrote the copy into the source's directory. Nothing marked that copy as partial.

`RestoreTransaction` now stages all new files in subdirectories, commits by writing `restore.toml`, and then only renames. Before
the commit nothing has changed. After it, servers and the commands that read an operator refuse to run, and the repeated
`restore` finishes the renames without reading the source. A partial copy that an earlier release left is refused, because its
owner has a later history id than `history.toml`.

`backup` had the same kind of fault: after a kill, the repeat refused the existing directory. It now writes a hidden
directory and renames it. Two leads about a running operator were confirmed by tests: a deleted snapshot failed the command, and a
segment that was reused during the scan gave a truncated backup with exit code 0. The copy now starts again in both cases.

The first version synced a directory before the subdirectory that a killed run had moved files into. The test found that a
kill followed by a power loss could then lose the replaced files.

Cost: two new files, `restore.toml` and a gateway's `restored.toml`, which exist only briefly. The space needed is the same.

`RestoreTest` and `BackupWriterTest` kill the real file operations before every creation, rename, deletion and sync, with and without
a power loss that undoes the unsynced ones, and repeat the command. They do not tear the content of files, which no step
reads before it is complete.
