# clients-09: the calls of one connection take effect out of order

State: fixed.

Found by an independent model tester. The amend was a documented limit.

**How it showed.** `DELETE v1/algoOpenOrders` cancelled a stop that was sent after it, in 28 of 40 rounds. A cancel could overtake
an amend, an amend or a read could miss the order that was placed just before it, and a batch with an uncached symbol could be overtaken.

**Cause.** Calls only started in order. One that first read something submitted its commands after those of later calls, and reads are
not ordered with a session's commands.

**Fix.** Each call has a ticket of its connection's `CallSequencer`. Calls prepare concurrently and submit in order. A read waits
for the results of earlier commands. An amend or cancel reads only what never changes, so it waits for them only if it does not find its order.

**Rejected.** Running one call at a time limits a connection to one call for each round trip. Making commands wait for earlier
reads would put a cancel behind a slow history read; so a read may reflect later calls.

**Cost.** A call behind an amend waits for that amend's read. After 900 ms it is refused with -1008.

**Tests.** `CallEffectTest.executesPipelinedCallsInOrder`, `cancelsTheEarlierStopsOfItsConnectionAndNoLaterOne` and
`readsTheEffectOfAnEarlierCall`.
