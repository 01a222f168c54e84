# A changed digit in `archive-expected` keeps the archives declared lost

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** One flipped bit raised the position in a follower's file, and that position spread to all operators. A later `declare-lost archives` then stayed in force after the archive had caught up.
Checkpoints were registered during the next archive outage, so the archive could not restore the exchange.

**Cause.** The file had no checksum, and the highest watermark wins a merge.

**Fix.** The last field, which is always 0, is written with a number of zeros that depends on the sum of the other bytes. That finds any change of one byte. A damaged file requires the whole history, as before.

**Rejected.** A further field: after going back, an earlier release would take the file as damaged, and forget that no archive is expected. A checksum as the field's value: b9a7f895 reads it as a set of archives.

**Cost.** Up to 256 more bytes. A file of an earlier release has no checksum until the watermark next changes. One in 256 larger changes goes unnoticed.

**Test.** `ArchivePinTest.noChangedBitOfTheFileYieldsAnotherWatermark` and `fileOfAnEarlierReleaseNeedsNoChecksum`.
