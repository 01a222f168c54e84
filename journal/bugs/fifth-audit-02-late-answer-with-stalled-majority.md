# fifth-audit-02: a request waits over 1 s for its answer while a majority's disks are stalled

State: fixed, in the audit.

**Found by** `TMPDIR=/dev/shm bin/audit --clusters 2 --faults 16 --timing` on 343adbc8, on an otherwise idle machine. That only run **failed** with this one violation, after 15 faults and 129,484 acknowledgments.

**Symptom.** The disks of three of five operators stalled, about 3 s after a fault had advanced all operators' clocks. A request had no answer for 1.025 s, and P10 allows 1 s. Nothing was lost.

**Cause,** from the code; the run's logs are gone. Half of the audit's traders drop their own connection every 4 s on average, and the end of a connection counts as the
answer to its requests. The audit recorded that end only after its reconnect delay of up to 300 ms. So a request whose connection ended just before the gateway's
`OutcomeUnknown` at 800 ms was timed at up to 1.1 s. That also fits the 1.07 s of [kb19](kb19-late-answer-to-paced-burst.md).

**A wrong guess.** The audit's own garbage collections took at most 67 ms in a run of 37,000 acknowledgments.

**Fix.** The audit records the end before the delay. Its limit of 1 s is unchanged.

**Test.** `bin/audit --timing`.
