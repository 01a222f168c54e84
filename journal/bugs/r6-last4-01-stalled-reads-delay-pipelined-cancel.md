# Stalled reads delay a pipelined cancel by 500 ms each

State: fixed.

**Found by** a model tester, on real processes. It was a regression.

**How it showed.** Behind pairs of an order and a read from a paused archive or registry, a cancel took effect after up to 3.1 s.

**Cause.** Each order that a read's timeout released counted as progress, and restarted the next read's timeout.

**Fix.** A submission that such a timeout releases is no progress. The tester's script has not run since.

**Cost.** A released call that first needs a read of its own submits later, and still counts as progress.

**Test.** `CallSequencerTest.stalledReadsShareOneTimeout`.
