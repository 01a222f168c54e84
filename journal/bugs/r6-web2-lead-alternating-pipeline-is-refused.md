# A pipeline that alternates reads and commands gets -1008

State: fixed.

**Found by** a model tester.

**How it showed.** On a healthy cluster, 85 of 120 reads were refused, from about the 40th on.

**Cause.** Each read and command waits for the one before it, but its timeouts counted from its arrival.

**Fix.** They count from the last read that the connection has completed in time.

**Cost.** A command waits for all earlier reads of its pipeline that take under 500 ms each, where it used to overtake them. Its receive window still bounds that.

**Test.** `CallEffectTest.answersALongPipelineThatAlternatesReadsAndCommands`.
