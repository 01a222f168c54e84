# One owner's 400 user data streams delay another's REST cancel

State: open.

**Found by** a model tester's reading, and shown by a model.

**How it shows.** During a burst of events for an owner with 400 user data streams, one cancel of another trader took 0.9 to 2.6 s, on 32 cores at a load of 70 to 81. It was not measured on idle cores.

**Cause,** by reading. Each key's events are decoded and formatted on the thread that serves all signed calls. The owner's budget closes the excess streams, but only after 4,000 formatted copies.

**Design considered, and not built.** One subscription and one JSON for all keys of an account. A key's revocation must still end exactly its own streams.

**Test.** `OwnerBudgetTest.decodesAnEventOnceForAllUserDataStreamsOfAnAccount`, an expected failure, counts the subscriptions that deliver each event of an account with four streams. It shows the cause, not the duration.
`UserSubscribersTest` checks the bound on the copies.
