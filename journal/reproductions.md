# The reproductions of release 4cf8e2c's bugs

Independent model testers wrote 87 scripts that showed bugs on real processes of 4cf8e2c. All ran once on db3adfd0, at a load average of up to 230: 69 showed nothing, 3 showed something,
14 failed in their set-up, and one was stopped. Only the logs of the last 18 were read.

| Scripts | First result | Explanation |
| --- | --- | --- |
| kb03 and kb05, in one script | Shown | Known issues |
| kb10 and kb23, in one script | Shown | The history is complete. A resume from before the snapshot of restarted operators gets a marked `GAP`, as [P3](../docs/guarantees.md) says |
| operations-12 | Shown | It restarts operators by hand, out of the manual's order and without `doctor --before-restart` |
| clients-01 to clients-03, reports-03 | A read of the registry timed out | They showed nothing on ec4533da at a lower load. The timeouts were not traced |
| engine-04 | An order of the set-up did not fill | The same. Its index times out after 2 s |
| ledger-04, ledger-07 for the mirror, ledger-08 to ledger-10 | A funding was refused | No operator runs. Copies with `registry --confirm-journal` showed nothing |
| ledger-07 | A funding was not confirmed | Its fault begins before the operators have receipts. A copy that does not wait for that funding showed nothing |
| kb06 | Stopped | It waits for a deposit to be confirmed without a majority, which no longer happens |
| handoff-05, operations-10, operations-14 | A command of the set-up was refused | Their files explain why |
