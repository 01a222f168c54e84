# `margin add --client-id` does not mark a repeat

State: fixed.

**Found by** a model tester.

**How it showed.** A repeat had the output of the first call, with the isolated cash of that time.

**Cause.** The command ignored the result's retry flag.

**Fix.** It adds "had executed already", as a transfer does.

**Cost.** None.

**Test.** None.
