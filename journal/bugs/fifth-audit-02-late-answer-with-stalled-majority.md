# fifth-audit-02: a request waits over 1 s for its answer while a majority's disks are stalled

State: open.

**Found by** `TMPDIR=/dev/shm bin/audit --clusters 2 --faults 16 --timing` on 343adbc8, on an otherwise idle machine. That only run **failed** with this one violation, after 15 faults and 129,484 acknowledgments.

**Symptom.** The disks of three of five operators stalled, about 3 s after a fault had advanced all operators' clocks. A request had no answer for 1.025 s, and P10 allows 1 s. Nothing was lost.

**Cause.** Not traced.

**No fix was tried.**

**Test.** None.
