# A revoked key's connections spent its firm's input budget

State: fixed.

**Found by** a model tester. [The pacing of input](r6-stress-lead-3-batches-hold-the-web-thread.md) caused it.

**How it showed.** A sub-account's key sent large calls on 250 connections. Its firm's REST cancels waited 7.5 s, also after the key's revocation. A first fix exempted small reads, so larger calls still waited.

**Cause.** A connection stayed attached to its owner's budget for life. The unsigned listen-key calls and a user data stream attached it too, so the web key sufficed without its secret.

**Fix.** Only a signed call attaches a connection to an input budget. When the key's session at the gateway ends, by revocation or otherwise, the connection counts as a new one.

**Cost.** A connection whose key was idle for 5 minutes counts under its address until its next signed call. So does one that makes only listen-key calls.
A revoked key's unsigned flood is then limited as anyone's is, by calls and not by bytes. In one run on a busy machine, others' cancels took 90 to 180 ms during it, and under 20 ms before the fix.

**Test.** `CallerTest.aConnectionSpendsItsOwnersBudgetsOnlyWhileItsKeyHasASession`. No test of the project covers the listen-key calls.
