# found-ops-01: a restore revives an aborted handoff, and no withdrawal is paid again

State: fixed.

An independent model tester took a backup between an announcement and its abort, and restored it. The handoff was pending again and completed, while
the registry had it as aborted and refused every checkpoint of the new cluster.

`restore` compared checkpoints and deposits with the registry, but not announcements. If the source ends with a pending handoff that the registry has as
aborted, it now appends `ABORT` to the restored log. Letting the leader do that was rejected, because the handoff could complete while the registry is down.

Cost: none. `RestoreTest.repeatsAnAbortThatTheRegistryHolds` shows it.
