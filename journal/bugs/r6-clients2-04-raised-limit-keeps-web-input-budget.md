# A raised rate limit does not raise the web API's input budget

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After `admin set-limits`, a busy key stayed at 2 MB/s until another key of its owner logged in.

**Cause.** The web API learned the limit only from a key's first login.

**Fix.** While an owner's input pauses, one of its keys logs in on a spare slot every 10 s, and the reply sets the budget.

**Cost.** That login and its session. A lowered limit reaches this budget only then, or at a first login; the limit on requests applies at once.

**Test.** `OwnerBudgetTest.anOwnerWhoseInputPausesLogsInAgainForItsRateLimit` shows the login, and the tester's script the rate.
