# A changed digit in `history.toml`, `expired-before` or `truncated-from` is accepted

State: open.

**Found by** a model tester, by reading. The tests confirm it.

**How it showed.**

| File | After a changed digit |
| --- | --- |
| `history.toml` | A key leaves `revoked_key_ids`, so that host's gateway accepts it if the restored state does. By reading, a change in `key_ranges` changes secrets |
| `expired-before` | The archive takes missing entries for expired ones. It does not fetch them, and reports a complete history to the operators |
| `truncated-from` | The index can keep rows of entries that were replaced |

**Cause.** The files have no checksum. Only [damage to their format](r6-audit-02-damaged-watermark-file-stops-start.md) is noticed.

**Why it is open.** These fixes were considered, and none was tried.

- A checksum in a trailing comment of `history.toml`. The [restore on separate hosts](../../docs/replay.md#restore-after-losing-a-majority-of-disks) has the administrator edit `revoked_key_ids` and the `first_*` ids by hand. A check cannot tell that from damage, so it would stop every server of someone who follows the procedure. A fix first needs a command that merges the files.
- A further field in the archive's files. Releases b9a7f895 and 9953d830 parse `truncated-from` as one number, and take any other `expired-before` for position 1.
- A checksum as a count of leading zeros, as in [`archive-expected`](r6-ops5-01-flipped-watermark-keeps-archives-lost.md). A changed first zero gives a valid file of an earlier release, with a far higher position.
- A second file with the checksum. That can work, but the two writes are not atomic, and an earlier release changes only the first file. Each mismatch would rebuild the index, or bring back [found-ops-03](found-ops-03-raised-retention-disqualifies-archive.md).

**Test.** `BundleTest.changedDigitInTheHistoryFileRevivesNoKey` and both of `PositionFileTest`, expected to fail.
