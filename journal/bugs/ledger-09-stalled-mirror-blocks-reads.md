# ledger-09: A change that waits for the mirror blocks every read

State: fixed.

**Found by** an independent model tester.

**Symptom.** While the mirror was paused, one funding blocked all reads for up to 30 s.

**Cause.** The tables have one connection, and a change kept its transaction open during the append.

**Fix.** A change computes its rows and rolls back, appends them under a lock that only writers take, and then applies them as a
catch-up does. Reads see only confirmed entries, and never wait for a copy.

**Cost.** Each row is written to the temporary tables twice; the time was not measured. A read still waits behind a change from
the same address or certificate.

**Test.** `DiskFaultTest.servesReadsWhileAChangeWaitsForTheMirror`.
