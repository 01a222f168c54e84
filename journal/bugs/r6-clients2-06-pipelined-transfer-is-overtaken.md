# Under rules version 5, a later call overtakes an owner's transfer with a client id

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A withdrawal that was pipelined behind such a transfer executed first, and the transfer got `STALE_NONCE`.

**Cause.** Those rules reject the id, so the gateway submits the transfer again without it. Later calls were released after the first submission.

**Fix.** While the gateway knows that such rules apply, the transfer holds up later calls until its result. It still tries the id first, because that knowledge may be out of date.

**Cost.** Two round trips for the calls behind it. The first such transfer after a return to rules version 5 can still be overtaken, until the gateway has read the new version.

**Test.** `TransferReplayTest.executesAnOwnersTransferBeforeTheNextCallOfItsConnection`.
