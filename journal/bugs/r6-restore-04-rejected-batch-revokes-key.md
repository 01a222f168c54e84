# A restore applies the revocation of a rejected batch

State: fixed.

A model tester read it from the code. The engine reported a revocation to the registry before a later request of the batch threw. `reject-input` then gave it `EXPIRED`, but the next restore revoked the key.

**Fix.** The engine reports a batch's changes of keys at its end.

**Cost.** None.

**Test.** `KeyListenerTest`.
