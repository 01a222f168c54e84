# review-09: four smaller faults in the archive

State: fixed.

A model review found them by reading.

| Fault | Fix |
| --- | --- |
| After a failed sync, a restart validated blocks from the page cache and reported them as durable | A start writes the open file's blocks to a new file, and syncs that |
| The copy in `abandoned/` was not synced before the original was cut | It is synced with both directories |
| A failure of the last writes before a hole was discarded, and their entries became part of the gap | The indexer waits for those writes first, and repeats them after a failure |
| Any I/O error removed a snapshot from the catalog as damaged | Only invalid content does. Other errors raise an alarm, and the read is repeated |

The first fix costs a copy of up to 64 MiB at each start.

`DurabilityTest` shows the first, second and fourth: by the file's identity, by the order of the syncs in a flight recording, and with a file that
cannot be read. `HistoryIndexTest.repeatsAFailedWriteJustBeforeAHole` shows the third.
