# core-06: The thresholds of log space ignore the size of the volume

State: fixed.

An independent model tester found it on real processes.

**Symptom.** With default settings and log volumes of 660 MiB, a leader that was cut off from the gateways did not hand over. New orders got
`DISK_FULL` while 531 MiB were free.

**Cause.** The volume limits the free bytes, but each threshold of `LogSpace` is a share of `max_bytes`. Under 1.4 GiB free no follower offers to
lead, and under 573 MiB new orders are refused.

**Fix.** The thresholds are shares of the size that the log can reach: `max_bytes`, or its present files plus the volume's free space if that is less.
The alarm still compares with `max_bytes`, so a small volume is reported. A nearly full volume has a high free share of a tiny budget, so a new
cluster also needs 256 MiB, or 8% of `max_bytes` if that is less, to take over.

**Cost.** The log can use more of a small volume that it shares with other files.

**Tests.** `SmallLogVolumeTest.leaderWithoutGatewaysHandsOverOnSmallVolumes` and `almostEmptyLogAcceptsOrdersOnSmallVolumes`.
