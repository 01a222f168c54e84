# One changed bit in a gateway's `watermark.json` stopped the exchange

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A digit of the term changed while all servers were down. The gateway then claimed releases that no log had, and every operator stayed `RECOVERING`.
Deleting the file did not help, because the value had been copied to `witness-v1`.

**Cause.** The file had no checksum. It counts in addition to `witness-v1`, because releases before b9a7f895 write only it. `clusters.json` had none either.

**Fix.** `StateFile` appends a CRC-32C to both, and ignores a file whose checksum fails.

**Rejected.** A JSON property: every release refuses unknown ones, and would lose its watermark after going back. A separate checksum file: a rewrite by an earlier release would look like damage.
The checksum is therefore whitespace.

**Cost.** None at run time. A file that an earlier release wrote has no checksum until the watermark next changes.

**Test.** `WatermarkSyncerTest.adoptsNoWatermarkFromAJsonFileWithAChangedBit`. The tester's script no longer shows it.
