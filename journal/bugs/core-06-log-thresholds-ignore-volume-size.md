# core-06: The thresholds of log space ignore the size of the volume

State: open.

An independent model tester found it on real processes.

**Symptom.** With default settings and log volumes of 660 MiB, a leader that was cut off from the gateways did not hand over. New orders got
`DISK_FULL` while 531 MiB were free.

**Cause.** The volume limits the free bytes, but each threshold of `LogSpace` is a share of `max_bytes`. Under 1.4 GiB free no follower offers to
lead, and under 573 MiB new orders are refused.

No fix has been tried yet.

**Test.** `SmallLogVolumeTest.leaderWithoutGatewaysHandsOverOnSmallVolumes` and `almostEmptyLogAcceptsOrdersOnSmallVolumes`, expected failures. Both
scripts pass if `max_bytes` is the volume's size.
