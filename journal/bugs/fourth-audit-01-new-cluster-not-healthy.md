# fourth-audit-01: new clusters do not become healthy in the long audit

State: open.

**Symptom.** `TMPDIR=/dev/shm bin/audit --clusters 8 --faults 200` **failed** twice. Neither run reported a loss.

| Build | Beside | Faults | Acknowledgments | Exchanges that failed |
| --- | --- | --- | --- | --- |
| 3c9664cf | Builds, with a lowered priority | 15 | 296,507 | 8: six new clusters and a gateway were not healthy within 120 s, and the audit had one exception |
| 4cdfed6d | Builds and other exchanges, at a load average of over 170 | 73 | 715,764 | 6, as follows |

| Seeds | Cause | State |
| --- | --- | --- |
| 3, 5 | The new cluster never loaded a state. It loads only the latest checkpoint that it knows as registered. On starved CPUs that was 2 to 6 epochs of 2 s behind the old cluster, which keeps two snapshots | Open |
| 2, 4 | Blue aborted each handoff. The reason that was read was green's lag, which is [kb15](kb15-handoff-on-starved-cpus.md) | Open |
| 7 | `lose_disk_of_quorum` empties the disks of an operator and of all gateways. Since [kb02](kb02-old-disk-trusted-after-timeout.md), the others then wait for a declaration, and the audit made none | Fixed in the audit. It now requires that wait and the refusal of orders, and then declares the loss. That found [fifth-audit-01](fifth-audit-01-late-answer-withdraws-recovery-alarm.md) |
| 6 | A gateway closed a login that its silent leader had not answered, and the audit's set-up ended | Fixed in the audit. It reconnects up to three times after `SESSION_LOST`, as the protocol says, and after no other reason |

**No fix was tried** for the first two. A longer list of registered checkpoints would not help, since the older ones are deleted too, and loading an unregistered one would give up a safety check.
With the default epoch the registry would have to lag by minutes.

**Test.** None that is deterministic.

**Later.** Blue now keeps the registered snapshot and its log while a new cluster is connected and the log has space (`SnapshotRestoreTest.newClusterLoadsTheRegisteredSnapshotWhileTheRegistryLagsThreeEpochs`). The long audit was not run again.
