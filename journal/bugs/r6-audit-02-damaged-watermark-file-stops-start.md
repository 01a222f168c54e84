# A server does not start if a small state file is damaged

State: fixed.

**Found by** `bin/audit --seed 4 --faults 4 --timing` on 306d3f94. It overwrote bytes of `archive-expected`, and the operator exited with 1: "cannot read ... as UTF-8 text". The others traded on.
A model tester showed the same for an archive's `archive.toml` and `log/history-id`.

**Cause.** The readers of these files handled damaged text, but used `TomlFiles.readText`, which refuses invalid UTF-8. Others handled no damage. Release 9953d830 has the same code.

**Fix.** `DurableFiles.readStateText` decodes any bytes, and each file has a safe meaning when it is damaged.

| File | When damaged |
| --- | --- |
| `archive-expected` | The archives need the whole history. [A checksum](r6-ops5-01-flipped-watermark-keeps-archives-lost.md) finds a changed digit |
| `expired-before`, `truncated-from` | Position 1 |
| `history-id` | The archive compares its log with the registry |
| `restored.toml` | The gateway is no witness yet |
| `archive.toml` | It is written again, unless it names another exchange or format. That refusal says to delete a damaged file |

**Cost.** A damaged `truncated-from` rebuilds the index. An archive of another exchange whose marker is unreadable is no longer refused.

**Test.** `ArchivePinTest.fileThatIsNoTextRequiresTheWholeHistory`, `DamagedStateFileTest` and `WatermarkSyncerTest.startsAsNoWitnessWithADamagedRestoreMarker`. The tester's script no longer shows it.
