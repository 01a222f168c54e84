# The console shows an outdated archive lag, and no age of checkpoints

State: fixed.

**Found by** a model tester, in a browser against real processes.

**How it showed.** A killed or paused archive kept "lag < 1 s". After three epochs without a majority, the checkpoints were "< 1 s ago".

**Cause.** The row shows the lag of the archive's last status, and the panel the age of the last poll.

**Fix.** The row of an unreachable archive has no lag. The panel says for how long the console has seen no new checkpoint; a checkpoint has no time of its own.

**Wrong guess.** The first test stopped the operators' majority. The registry then answers nothing, and the panel is marked stale. The test now partitions them.

**Cost.** None.

**Test.** Two scenarios of `console.test.js`, in Chromium. They were not run without the fix, because an earlier scenario failed there first.
