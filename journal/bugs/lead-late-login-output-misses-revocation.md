# lead-late-login-output-misses-revocation: a login that the previous leader accepted counts as checked by the new one

State: fixed.

A lead of an independent model tester, reproduced in a unit test. It was not run on real processes.

**How it showed.** A leader accepts a login, revokes the key, and fails before it sends the notice. The acceptance reaches the shard after the new leader's status. The session then stays open and can read its account.

**Cause.** A change of leader schedules a check of every session, but this one began after the change and counted as checked. A late frame could always do that, and a slow sync of
[kb02](kb02-old-disk-trusted-after-timeout.md) makes it likely.

**Fix.** A shard ignores the `LoginOutput` of an earlier leader. The present one answers the resent login.

**Cost.** Such a login takes one more round trip.

**Test.** `SessionTest.ignoresTheLoginOutputOfAnEarlierLeader`.
