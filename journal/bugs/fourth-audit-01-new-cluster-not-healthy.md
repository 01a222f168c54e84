# fourth-audit-01: new clusters do not become healthy in the long audit

State: open.

**Symptom.** `TMPDIR=/dev/shm bin/audit --clusters 8 --faults 200` **failed** on 3c9664cf, in its only run, after 15 faults and 296,507 acknowledgments. In six exchanges the new cluster was not healthy within 120 s,
and in one a gateway. In the eighth the audit ended with an exception. It reported no loss. The one status that was read in detail showed no state and no leader.

**Cause.** Not traced. The run had a lowered priority beside builds, so it may be [kb15](kb15-handoff-on-starved-cpus.md).

**No fix was tried.**

**Test.** None.
