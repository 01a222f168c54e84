# clients-08: a gateway that is cut off keeps its subscribers on frozen feeds

State: fixed.

Found by an independent model tester. This is the binary protocol's part; the web API's part is `clients-08-web`.

**How it showed.** For 60 s a gateway reached no operator. An SDK session that only watched a book stayed at sequence 6 of 60, with no notice.

**Cause.** `CutOff` went only to sessions with unanswered requests, and the gateway's heartbeats kept the connection alive.

**Fix.** `StallTimer` measures the time since a feed source was last current: responsive, and either advancing or at the position of a
responsive leader. That also covers a blocked feed port, and a follower that responds but is cut off from its leader.
From 2 s on, `FeedStallMonitor` sends the subscribers `CutOff`, on which the released SDK already tries another gateway. After 10 s it
closes their connections, for the clients that ignore the notice or know one gateway.

**Cost.** A gateway cannot tell a lost majority from being cut off, so subscribers are also disconnected after 10 s without a majority.
A connection with cancel-on-disconnect stays open (new-sdk-04). A connection with unanswered requests stays open then, because `OutcomeUnknown` has
promised it their results; it gets only the notices.

**Tests.** `FeedContinuityTest.notifiesAndThenClosesOnlyTheSubscribersOfAGatewayThatIsCutOff` and the three after it. In the reproduction
the watched book was at sequence 65 of 65.
