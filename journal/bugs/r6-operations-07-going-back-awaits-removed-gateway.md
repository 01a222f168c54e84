# r6-operations-07: an earlier release waits for a removed gateway

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After the removal of gateway-0 and a return to b9a7f895, a restarted majority refused orders, and waited for that gateway.

**Cause.** A removed gateway keeps an entry in `lucerna.toml` unless it is the last. That release reads no manifest, and takes each entry for a witness.

**Fix.** With such an entry, `LayoutCheck` refuses the announcement of a cluster under rules version 4 or earlier unless its operators answer and report a manifest version.

**Cost.** Such an exchange can return to earlier rules, but not to b9a7f895 or an earlier release.

**Test.** `LayoutCheckTest.releaseWithoutAManifestCannotFollowTheRemovalOfAGateway`.
The tester's script started at rules version 5; its adapted copy goes back from version 6 first, and accepts only this refusal.
