# new-clients-04: a gateway's start sends a gap to the subscribers of other gateways

State: fixed.

Found by an independent model tester.

**How it showed.** When gateway 3 started, a `FILLS` subscriber of gateway 1 got `GAP`, and a trade stream of gateway 5 was closed. No event was lost.

**Cause.** The web API subscribes to `FILLS` from position 1. `FillStream` had one resume position for all subscribers, so it passed that
request's gap, or its replay, to everyone. The relay then closed its downstream links, whose quiet streams could not resume (`kb23`).

**Fix.** Each subscriber has its own position, and gets a gap only if the fills from that position are unavailable. One that resumes is served
over the replay link, and then joins the live subscription, which is restarted from the lowest position. The first `SubscriptionReply` now
names the start position. Before, a link that failed ahead of the first progress report could lose fills without a gap.

**Cost.** When a subscriber joins, the others can get the latest fills again, as the protocol allows. An older relay still sends the false gap.

**Tests.** `RelayTest.reportsAFillsGapOnlyToTheSubscriberThatLacksFills` and
`FeedContinuityTest.deliversAllAvailableFillsThroughRandomResumesAndLinkFailures`. The reproduction had no gap and no close.
