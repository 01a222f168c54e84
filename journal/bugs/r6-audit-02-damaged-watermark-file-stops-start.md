# An operator does not start if its `archive-expected` is damaged

State: open.

**Found by** `bin/audit --seed 4 --faults 4 --timing` on 306d3f94. It overwrote bytes of that file, and the operator exited with 1: "cannot read ... as UTF-8 text". The others traded on.

**Cause.** `WatermarkFile.loadWatermark` handles damaged text, but reads it with `TomlFiles.readText`, which refuses invalid UTF-8. Release 9953d830 has the same code.

**What a fix needs.** Decode the bytes without that check, and search the other state files that are read as text. No fix was built.

**Test.** `ArchivePinTest.fileThatIsNoTextRequiresTheWholeHistory`, an expected failure.
