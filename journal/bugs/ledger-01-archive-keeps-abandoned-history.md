# ledger-01: an archive that returns late after a restore serves the abandoned history

State: fixed.

An independent model tester restored an exchange while a second archive was down, and started that archive once the operators
had pruned their log. Its statements had a withdrawal that the restore had dropped, and reported no gap.

Replaced entries were found only by comparing them with the operators'. With nothing left to compare, the archive kept its own.
If only the first replaced entries were pruned, it joined the two histories and could index neither.

A restore keeps every registered checkpoint, so an archived entry with a checkpoint's output hash precedes the fork. When the
history id has changed or the first comparable entry differs, and the operators have pruned the rest, the archive keeps its
entries only up to the last such entry. It reports no position to the operators before that. Each truncation leaves the file
`truncated-from`, and the indexer rebuilds an index that reaches it; a replay never arrives at rows that lie in a hole.

Recording the fork's position in `history.toml` would be exact, but restores by earlier releases lack it, and it does not cover
two restores in a row. Applying the rule at every hole would drop up to an epoch of true history without any restore.

The cost: true entries between the last common checkpoint and the fork become part of the gap. They stay in `log/abandoned/`.
The log directory has the new files `history-id` and `truncated-from`.

`EntryMergerTest.keepsOnlyConfirmedEntriesWhenTheClusterHasPrunedTheFork` and
`HistoryIndexTest.dropsTheRowsOfAbandonedEntriesThatAHoleFollows` show it.
