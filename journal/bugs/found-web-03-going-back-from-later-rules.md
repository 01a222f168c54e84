# found-web-03: going back a release after a change of rules crashes the new operators

State: fixed.

**Found by** an independent model tester.

**Symptom.** From rules version 4, `upgrade run --distribution` with release 4cf8e2c created a cluster whose operators all exited. The active cluster traded on.

**Cause.** A new cluster replays under the active one's rules. The command did not check that the release has them, and the manual named no way back.

**Fix.** The command refuses before it creates anything, and names the intermediate handoff with `--rules-version`, as the manual now does.

**Cost.** None: going back already needed both handoffs.

**Test.** `UpgradeChecksTest.refusesAReleaseThatLacksTheActiveOrTheRequestedRules`.
