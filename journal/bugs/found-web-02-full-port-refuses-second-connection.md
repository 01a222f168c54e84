# found-web-02: a full web port refuses the second connection of an address

State: fixed.

Found by an independent model tester. A regression of the first fix of kb28, never released.

**How it showed.** A key held 12 connections, and 19 addresses filled the port with up to 10 idle ones each. A trader with one public stream could open no second connection.

**Cause.** That fix spared the largest holder if it had authenticated and anonymous connections filled half the port, and then considered no other holder.

**Fix.** The exception is removed. The quota again replaces a connection of the largest holder first, so it admits everything that 4cf8e2c admitted.

**Cost.** As in 4cf8e2c, a key that holds the most connections of a full port can lose some.

**Test.** `SourceQuotaTest.admitsASecondItemOfASourceWhileAKeyHoldsTheMost`.
