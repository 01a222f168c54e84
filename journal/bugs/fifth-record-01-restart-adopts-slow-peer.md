# fifth-record-01: a restarting operator adopts the former time of one slow peer

State: fixed.

**Found by** an independent model tester, on real processes. The fix of [third-last-02](third-last-02-restart-adopts-fast-clock.md) was incomplete.

**Symptom.** One of three clocks was 1 h behind. All were set 1 h ahead for 10 s, and another operator restarted meanwhile. A dead-man switch fired 10 minutes early.
If instead the slow clock was corrected and the other operator restarted 2 s ahead, log time ran at half speed.

**Cause.** The starting operator adopted the confirmed time of the peer with the nearest wall clock. That was the slow one, so the confirmed median went back by 1 h.

**Fix.** No choice from the peers' own clocks is right: once all are set to one time, a right and a slow peer look like a fast and a right one. But the running peers still have the operator's time from before its restart.
So each status carries the sender's confirmed median, and a starting operator adopts that, unless a majority can agree with its own clock. The estimate from the peers' clocks remains for peers that report none:
those of an earlier release, and those that know too few clocks.

**Wrong guess.** A unit test of this lead showed only an earliest time that was 1 h behind, which seemed harmless. But the engine takes a change of `latest - earliest` for the confirmation of a step.

**Cost.** One field of 8 bytes in `PeerStatus`, in schema version 3.

**Test.** Four cases of `LogClockRestartTest.restartDuringAStepMovesNoOperatorsMedian` failed before the fix.
