# No `move-node` works between the handoff and the gateways' restart

State: fixed in the manual and the message.

**Found by** a model tester, who saw it once on one machine.

**How it showed.** This release's command refused because of the earlier gateways. The earlier release's command, which the changelog recommended, started the operator on a release that lacks the new rules.

**Cause.** Earlier gateways cannot confirm with their certificates, and the changelog's advice held only before the handoff.

**Fix.** The refusal, the changelog and docs/changes.md say to restart the gateways first, which needs no move.

**Cost.** A move still waits for that restart. Accepting the earlier gateways' reports would bring back r6-k53.

**Test.** `LayoutCheckTest.moveNeedsAuthenticatedConfirmations` covers the refusal. The sequence has not run on real processes.
