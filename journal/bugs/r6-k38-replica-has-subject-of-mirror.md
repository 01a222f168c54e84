# An upgrade from b9a7f895 can stop settlement on a shared registry host

State: open.

**Found by** an earlier model review.

**How it showed.** If the registry's host installs a bundle with the new replicas while b9a7f895 runs there, that registry rejects its mirror. Deposits, claims and the upgrade wait. The changelog's order of steps avoids it.

**Cause.** The mirror and `registry-1` both have the subject `registry-0-1`.

**Possible fix.** Give the replicas other subjects. Those of 9953d830 have these, so both would have to be accepted. There was no time to attempt it.

**Test.** `BundleTest.noReplicaHasTheSubjectOfTheEarlierMirror`, an expected failure. It shows the cause, and runs no earlier release.
