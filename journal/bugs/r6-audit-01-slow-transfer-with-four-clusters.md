# r6-audit-01: a leader that is cut off from the gateways hands over too slowly

State: open.

**Found by** `bin/audit --clusters 4 --faults 48 --timing` on 4a16a9fd, at the first attempt, on an otherwise idle machine with 32 cores.

**How it showed.** Both clusters of five operators failed `degrade_leader`, with acknowledgment gaps of 587 and 861 ms against the audit's limit of 500 ms. That was in the first 15 s of their faults. The two clusters of three passed 12 faults each. No other check failed.

**Cause.** Unknown. Four clusters had just started and were competing for the CPUs, but that was not measured.
To compare the builds, that scenario then ran with five operators on this build and on 9953d830, side by side. Two such cuts gave gaps of 324 and 343 ms here, and of 349 and 360 ms there. The run with four clusters was not repeated on either build.

On 306d3f94 the same command failed again in the same two clusters, with gaps of 580, 769 and 772 ms in their first 15 s. Each seed alone then had at most 351 ms in those faults. CPU waits were not measured.

**Test.** None but that command.
