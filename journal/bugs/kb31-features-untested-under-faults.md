# kb31: several features never ran under faults of real processes

State: fixed.

It was a documented limit of the audit.

**How it showed.** No process test had funding, triggers, relays or delayed messages under faults. Liquidations, WebSockets, cancel-on-disconnect, a change of the rules version and
`restore` each had one, with at most one fault and none of the other features.

**Fix.** `FeatureFaultTest` runs all of them on one exchange, with a round trip of 20 ms between the operators. After each of four faults the index falls, which must liquidate one account and fire one
stop. It found no bug.

**Proof that it can fail.** Each of these temporary changes of the product failed it:

| Change | Failed check |
| --- | --- |
| A relay changes a byte of each event | The relayed feed equals a root's |
| A liquidation's fill has the wrong kind | The liquidated account's fills |
| Triggers do not fire under rules version 4 | The bid is taken, after the upgrade |
| The user data stream omits fills | The WebSocket has the stop's fill |
| A lost connection arms no timer | Cancel-on-disconnect fires |
| A logout arms the timer | The orders stay after a confirmed logout |
| `restore` omits the last 30 entries | The sales after the restore |
| Funding is applied twice | The payments equal the published rates |

**Cost.** About 75 s of process tests on a busy machine. The faults are one fixed sequence, and scheduled funding is not awaited after the restore, whose grace period suspends it.

**Test.** `FeatureFaultTest`.

**Failed run.** `FeatureFaultTest` failed once on two cores of a machine with a load average of 170: the old cluster aborted all three handoffs, as in [kb15](kb15-handoff-on-starved-cpus.md).
A change then allowed any number of announcements and stopped the load after an abort. That loosened the test, so it was reverted after a model's review.
