# lead-large-funding-confirmed-early: a large funding is confirmed before its deposits are stored

State: fixed.

An independent model tester suspected it. An operator stored one page of 10,000 deposits for each renewal, but its second renewal confirmed the whole funding. If both copies
of the registry were lost just then, the loss was detected, but the later deposits were not restored to their accounts. An operator now stores every page before it renews.

Cost: its polls of the registry pause for up to 20 pages after the largest funding. `DepositRecoveryTest.restoresEachDepositToItsAccountAndDebitsItsWalletOnce` shows it.
