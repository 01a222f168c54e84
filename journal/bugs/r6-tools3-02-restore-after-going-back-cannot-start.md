# After going back and a restore, `cluster up` fails

State: fixed.

**Found by** a model tester, on real processes. It was a regression.

**How it showed.** An exchange with a sub-account went back to 9953d830 and was restored. `cluster up` then failed until `run/cluster-3.pinned` was deleted.

**Cause.** The [recorded build](r6-ops-06-no-restart-after-going-back.md) outlasted the restore, whose `history.toml` has keys that the earlier release refuses.

**Fix.** The record names the history id, and holds only for that history.

**Cost.** After a restore, the operators and gateways run the command's release under the earlier rules, even if the earlier release could read the file.

**Test.** `LocalClusterTest.laterCommandStartsAnOperatorFromTheReleaseThatItWentBackTo`.
