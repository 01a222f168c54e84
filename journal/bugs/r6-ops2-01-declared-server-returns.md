# A server that was declared lost returns, and erases later orders

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** Two operators ran on old disks, `declare-lost` accepted the rollback, and trading resumed. Then the third operator returned with the abandoned history, which won: all 50 orders acknowledged since were gone.

**Cause.** A query's term is one step above the highest that it finds. The abandoned history had a query from the same disks, so its terms were as high as the new ones, or higher.

**Fix.** After a declaration, the term is at least 2^20 times the clock's milliseconds, which exceeds every term of a history without one. [Earlier declarations](r6-cluster2-02-earlier-declaration-outranks-new-history.md) leave a remainder.

**Cost.** Terms then have 19 digits. A returning gateway still exits while it has released a later position than the new history has.

**Test.** `RecoveryTest.declaredLossTakesATermAboveThoseOfTheAbandonedHistory`.
