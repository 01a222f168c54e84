# A server that was declared lost returns, and erases later orders

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** Two operators ran on old disks, `declare-lost` accepted the rollback, and trading resumed. Then the third operator returned with the abandoned history, which won: all 50 orders acknowledged since were gone.

**Cause.** A query's term is one step above the highest that it finds. The abandoned history had a query from the same disks, so its terms were as high as the new ones, or higher.

**Fix.** After a declaration, the term is 1,024 steps higher, and at least 1,024 times the clock's milliseconds. So the new history wins against up to 1,023 restarts of the abandoned one. It also wins against an earlier declaration on the same disks, if that history had less than one restart for every 16 s since.

**Cost.** Terms then have 16 digits. A returning gateway still exits while it has released a later position than the new history has.

**Test.** `RecoveryTest.declaredLossTakesATermAboveThoseOfTheAbandonedHistory`.
