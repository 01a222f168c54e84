# lead-abort-without-mirror: `upgrade abort` reports a failure while only the mirror is down

State: fixed.

A model review suspected it. The registry served reads, so the command waited for it to hold the abort, which it could not store. After 30 s the command failed, although the
old cluster had aborted. It now returns once that cluster has logged the abort, if the registry reports that it is not ready. The operators post the certificate later.

Cost: none. `SeparateHostsTest.onlyAMajorityOfTheOperatorsRegistersACheckpointOrACluster` shows it, in `checkAbortWithoutTheMirror`.
