# kb14: A cut after green's report stops trading

State: fixed.

**Found by** the handoff matrix, which exempted the case. An independent model tester showed it on real processes.

**Symptom.** After `COMMIT`, a cut between the clusters, or between blue and all gateways, left no active cluster until the repair.

**Cause.** `COMMIT` had one route to green, and needed a witness on blue's own links to the gateways.

**Fix.** `CommitSender` and `CommitReceiver` add two routes, 30 ms after a `COMMIT` that green has not confirmed.

- Blue signs the witnessed entry. Gateways keep the signature, and green's leader asks for it while it has `SEAL` and no outcome. It
  builds the entry from its own state, so the signature fits only that announcement, position and history.
- Blue names an unwitnessed entry in `SourceStatus`. Green sends the `CommitNotice`, and returns the answer in `CandidateReport`.

| Option | Verdict |
| --- | --- |
| A gateway tells green that blue reports `RETIRED` | Rejected: one faulty gateway could activate green after an abort, and two clusters would trade |
| Signatures of a majority | Not needed: green already accepts `COMMIT` from one authenticated operator |
| Gateways push the proof | Rejected: a released green closes the link on an unknown frame. Released gateways ignore one |
| Export `COMMIT` without a witness | Rejected: a rolled-back blue could then abort |

**What remains.** The two exemptions for `kill_green` stay. Once green has reported, blue cannot tell its loss from a cut, and the active
cluster has then lost its majority. The routes need new code in both clusters, and the first also in a gateway, so they do not protect an
upgrade from a released version.

**Cost.** Two messages and four fields in schema version 3. An undisturbed handoff of under 30 ms sends none of the messages.

**Tests.** `HandoffNetworkTest.gatewaysCarryCommitAcrossACutBetweenTheClusters`, `greenFindsAWitnessForABlueThatReachesNoGateway`,
`CommitProofsTest`. The matrix and the simulator now apply the limit of 1 s to a partition of the clusters.

**Runs.** The tester's script had its first acknowledgment 0.2 s into the cut. The matrix's `partition_clusters/reported` had a gap of 258 ms, once,
with first-tier JVM options. That run **failed** on 33 violations of the kind `web`; the three that I read were REST retries answered with `DUPLICATE_CLIENT_ORDER_ID`.
