# `registry --accept-loss` took an old backup as the current state

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** With the operators stopped, the command gave up deposits with an old backup as its only source. An owner whose account was opened after that backup could not deposit again.

**Cause.** The registry compared the sources with the leader's deposit cursor, which was 0 until a leader had polled.

**Fix.** Until a leader has polled, the sources must reach `--deposit-cursor`. The same report showed a [repeated deposit](r6-k07-deposit-repeats-after-accept-loss.md), whose range of ids is now narrower.

**Cost.** If the exchange never credited the last lost deposits, the administrator must start the operators, or state the lower cursor. The registry trusts a cursor that the administrator states.

**Test.** `JournalConfirmationTest.givesUpDepositsBeyondTheStateOnlyWithALeadersCursorOrALaterState`.
