# operations-12: Replacing one operator's TLS key stops trading

State: open.

**Found by** an independent model tester.

**Symptom.** The hosts install their bundles one at a time, as the manual says. If the operator with the new key goes first, its
peers refuse it, and the restart of the next operator leaves one voter. The tester's client had no acknowledgment for 7 to 9 s on
an overloaded host, and lost no acknowledged order.

**Cause.** `PinnedKeys` holds one key for each server, so the old and the new key never overlap. `deploy/systemd/install` always
restarts the server, and the manual names no order.

No fix has been tried yet.

**Test.** `BundleTest.operatorsKeepAMajorityWhileTheyInstallANewKeyInTurn` is an expected failure. It shows the refused key in the
installed files, and starts no server. A fix that only changes the procedure must change the steps of the test too.
