# fifth-servers-01: a very large loss cannot be accepted with a separate mirror

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** Both copies of the registry lost 800,005 deposits. `registry --accept-loss` exited with 1, because the mirror refused the request with `REQUEST_TOO_LARGE`, and the registry kept answering 503.
With 400,003 it succeeded.

**Cause.** An acceptance is one journal entry with a row for each lost deposit, and a request to the mirror has at most 65 MiB.

**Fix.** An acceptance takes one entry for each 200,000 deposits, and a repetition continues it. The mirror is [gone](../registry-replicas.md).

**Test.** `AcceptedLossTest.everyEntryOfALargeAcceptanceFitsARequest`.
