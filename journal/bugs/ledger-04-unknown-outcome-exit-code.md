# ledger-04: A deposit that took effect exits with 1

State: fixed.

**Found by** an independent model tester.

**Symptom.** When the reply was lost, `deposit` exited with 1, which means that nothing was sent. A script that repeated it
deposited twice.

**Cause.** The registry's commands turned every failure into `UserInputException`.

**Fix.** `deposit`, `claim` and `wallet --fund` send their transfer through `TransferFailure`, which gives 4 for a refusal and 5 for an
unknown outcome. `wallet --fund` had a second way to the same mistake: it exited with 1 when the read of the balance failed after the
funding. That is now a warning.

**Cost.** A refused transfer exits with 4 and no longer with 1.

**Test.** `ExitCodeTest`.
