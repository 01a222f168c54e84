# new-core-02: a stalled data volume hangs the whole gateway

State: fixed.

The first fix of [kb02](kb02-old-disk-trusted-after-timeout.md) caused it. An independent model tester froze a gateway's data volume
for 10 s, and no request got an answer meanwhile.

The shards wrote their watermarks to a mapped file in that directory. After a writeback, the next store is a page fault that waits
for the file system. The mapping is now in `/dev/shm`, and only the background thread touches the data directory.

The rewrite dropped the code that reads a restore's marker, and its test, so a restore of only a majority did not trade. Two testers found that,
and both are back.

The cost: a gateway needs `/dev/shm`, and one that is killed and never started again leaves 8 KiB there until the next boot.
`RegistryClusterDirectoryTest.mapsNoFileOfTheDataDirectory` shows it.
