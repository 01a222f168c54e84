# Under rules version 5, a later call overtakes an owner's transfer with a client id

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A withdrawal that was pipelined behind such a transfer executed first, and the transfer got `STALE_NONCE`.

**Cause.** Those rules reject the id, so the gateway submits the transfer again without it. Later calls were released after the first submission.

**Fix.** The gateway [no longer submits it again](r6-restore-01-rules-5-ignore-an-owners-client-id.md).

**Failed attempt.** Holding later calls while the gateway knew of those rules left the first 5 s after a return open.

**Cost.** Under rules version 5 such a transfer is refused.

**Test.** `TransferReplayTest.refusesAnOwnersClientIdAndExecutesTheNextCallOfItsConnection`.
