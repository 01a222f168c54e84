# new-record-01: recovery never ends while a round trip exceeds the election timeout

State: fixed.

An independent model tester delayed the operators' links by 160 ms for a round trip. Trading went on, but after a restart of
a majority no operator recovered.

The first round of the query restarted after each election timeout with a new nonce, so every answer came too late to count.
A round that only timed out now keeps its nonce. A declined round still gets a new one.

The fix has no cost. `RecoveryTest.queryEndsAlthoughARoundTripOutlastsTheElectionTimeout` shows it.
