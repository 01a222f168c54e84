# After the restore of a majority, a registry on an old disk pays a claim twice

State: open.

**Found by** a model tester, on real processes.

**How it showed.** Two operators lost their disks, the third's host was down, and the registry returned to a copy from before a claim. About 20 s after `restore --accept-loss --id 0,1`, it paid that claim again. `restore` had printed that no paid withdrawal is affected.

**Cause.** [Waivers](r6-history-01-registry-closed-after-restore.md) count as a majority of receipts after 15 s, and a backup holds no receipt.

**Not tried yet.** A receipt in each backup would cover the claims before that backup. A separate option for the waiver would make the remaining risk a choice. Without waivers the registry stays closed for good once an operator is lost with its key.

**Test.** `JournalConfirmationTest.paysNoClaimAgainAfterTheRestoreOfAMajority`, which is expected to fail.
