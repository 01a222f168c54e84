# After the loss of two sites with their addresses, no procedure applies

State: open.

**Found by** a model tester, by reading.

**How it showed.** With one of three sites running, `move-node` refuses to move the servers of the other two, and changes nothing.

**Cause.** A move must leave a majority of the operators and of the registry's replicas. `restore` would replace the operators' history, but it needs the registry, whose lost replicas have no address.

**Why it is open.** The command cannot tell two lost sites from two that are cut off. Those would keep the old manifest and serve as a majority, beside the moved servers. So a fix needs the administrator's consent as a new option, and a tested procedure for the registry's recovery and the restore after it. No fix was tried.

**Test.** `LayoutCheckTest.serversOfTwoLostSitesCanGetNewAddresses`, expected to fail. It covers only the first step, and a fix must add its consent to the call.
