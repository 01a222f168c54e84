# A refused repetition of `add-gateway` blocks the upgrade for good

State: fixed.

**Found by** a model tester, on real processes. It was a regression.

**How it showed.** An `add-gateway` of release 9953d830 was interrupted. This release's repetition timed out, and the earlier release's succeeded. From then on, `upgrade start` demanded a repetition that could not end.

**Cause.** The repetition wrote `pending-changes.toml` without checking that the servers can confirm. Those of the earlier release cannot, and its command does not know that file.

**Fix.** The repetition checks the confirming servers before it writes, as moves and removals do. The refusal of the upgrade says to repeat the change with the release that began it.

**Cost.** A repetition refuses, instead of waiting, while a confirming server is down.

**Test.** `InterruptedChangeTest.repetitionWithoutConfirmersLeavesTheAdditionToTheEarlierRelease`.
