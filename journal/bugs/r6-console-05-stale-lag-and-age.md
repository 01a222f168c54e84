# The console shows an outdated archive lag, and no age of checkpoints

State: open.

**Found by** a model tester, in a browser against real processes.

**How it showed.** A killed or paused archive kept "lag < 1 s". After three epochs without a majority, the checkpoints were "< 1 s ago".

**Cause.** The row shows the lag of the archive's last status, and the panel the age of the last poll.

**Possible fix.** Hide the lag of an unreachable archive, and show the time of the last checkpoint. There was no time to attempt it.

**Test.** None. It needs a browser and real processes.
