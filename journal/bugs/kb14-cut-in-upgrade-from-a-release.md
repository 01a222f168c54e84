# kb14-cut-in-upgrade-from-a-release: A cut after `COMMIT` stops an upgrade from a released version

State: fixed. Those releases no longer upgrade to this one live; see [links to old releases](../old-release-links.md).

It remains from the fix of [kb14](kb14-cut-between-clusters-stops-trading.md), whose author found it by reading the code.

**Symptom.** In an upgrade from 864b79d or 4cf8e2c, a cut between the clusters, or between blue and all gateways, just after `COMMIT` stops trading
until its repair.

**Cause.** The indirect routes for `COMMIT` need new code in blue.

**Why it stays.** A released build cannot be changed. Across the cut, green can learn of `COMMIT` only from a gateway, and a released blue gives the gateways nothing that green could verify: its `RETIRED` status is
authenticated by TLS to the gateway alone. Taking a gateway's word would let one faulty gateway activate green after an abort, and two clusters would trade. Safety comes first.

**Cost.** None. Trading resumes by itself when the cut is repaired, and nothing is lost.

**Test.** `HandoffNetworkTest.tradingContinuesAcrossACutFromABlueOfAnEarlierRelease` was an expected failure. The simulator runs this build in both clusters, so the test drops the `CommitProof` frames, which a
released blue does not send.
