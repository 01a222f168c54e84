# A return to earlier rules forgets transfer ids

State: open.

A model tester read it from the code. A return to rules version 4 drops all transfer ids, and version 5 keeps each for 10 more minutes. A retry after that executes again.

**What was tried.** The return to version 5 converts each entry so that nothing executes again in those 10 minutes: a rejection, and an id that two kinds of command share, answer `ALREADY_EXISTS`.

**Why the rest stays.** Released builds must run the state. Version 4 has no table. Version 5 frees entries only from the oldest on, so one permanent entry would stop all freeing until the table refused every web order.
Refusing the return while an id exists would let any trader block it.

**Test.** `TransferOutcomeTest.anIdOutlastsAReturnToEarlierRules`, which is expected to fail.
