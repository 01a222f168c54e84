# fifth-clients-06: an amend ignores `postOnly`, `reduceOnly`, `timeInForce` and `triggerPrice`

State: fixed.

**Found by** an independent model tester, with CCXT on real processes.

**Symptom.** An amend with any of these moved a plain bid across the book, and it filled as a taker.

**Cause.** Only new orders had their parameters' names checked.

**Fix.** An amend with a term that it cannot observe is error -1104. The first version still accepted `postOnly=false` and a new client order id, which a second model tester found.

**Cost.** That includes a term that the order already has. A client must omit it.

**Test.** `OrderTargetTest.refusesAnAmendWithATermThatItWouldIgnore`.
