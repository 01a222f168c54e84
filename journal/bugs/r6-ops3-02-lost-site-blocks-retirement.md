# After the loss of a site, the old cluster cannot be retired

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A site with an operator and one of two archives was lost, and an upgrade replaced the cluster. `upgrade retire` needed two archives, and the archive's move needed the lost operator.

**Cause.** Every cluster that was not retired had to confirm each change.

**Fix.** Once a later cluster reports over HTTPS that it has taken over, the earlier ones confirm only changes of their own operators. They never serve again.

**Cost.** One more round of status requests during an upgrade.

**Test.** `LayoutCheckTest.clusterThatHasHandedOffNeedNotConfirmAMove`.
