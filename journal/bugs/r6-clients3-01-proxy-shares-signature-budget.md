# Behind a proxy, one owner's calls get another's cancels refused

State: fixed.

**Found by** a model tester.

**How it showed.** While one owner key polled through nginx, 17 of 20 cancels of another owner were -1003.

**Cause.** Each Ed25519 check was charged to the first owner that had used the connection, and a proxy's connections serve everyone.

**Fix.** It is charged to the owner of the call's key, which `KeyOwners` has for each open session. A key without a session counts under the address.

**Cost.** One map entry for each session. Behind a proxy, the first calls of all keys without a session still share one share.

**Test.** `CallerTest.anOwnerDoesNotSpendTheSignatureChecksOfOthersOnItsConnection`. The test of an owner's keys now gives each key a session.
