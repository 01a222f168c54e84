# new-registry-05: the runbook for lost entries waits for a number that never comes

State: fixed.

An independent model tester lost registry entries without any deposit among them. The runbook said to wait until the alarm's returned
deposits reach `lastDepositNumber`, but that figure counts only lost deposits, and stayed 0.

The runbook now says to wait until the figure stops rising, and what 0 means. Only the manual changed, so there is no test and no cost.
