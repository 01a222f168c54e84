# kb01: Two old copies of the registry are trusted after 2 s

State: fixed.

**Found by** the project's own list of limits, and shown on real processes by an independent model tester.

**Symptom.** With both copies put back and no operator up, a claim of 7,000,000 units was paid again and a deposit number was reused.

**Cause.** The check for old copies ended after 2 s without an answer. Operators also did not sync their receipts.

**Fix.** `JournalConfirmation` ends the check only on evidence, and `ConfirmingRoutes` admits no change before that. Operators sync each receipt.

| Case | Rule |
| --- | --- |
| One operator has a stale receipt | A majority of the active cluster must present one. The TLS certificate identifies each |
| An operator has an empty disk | It does not count, unless every member has answered: then no further receipt exists |
| An unconfirmed registry could give that operator a receipt, which would count after the next start | It returns the receipt that it was sent |
| Only the last leader has the receipt of a credited deposit | Transfers also wait for the present leader's deposit cursor, which every release sends in `GET deposits` |
| A leader with a full log requests no deposits, and needs a checkpoint | Checkpoints do not wait for the cursor |
| The old cluster is gone, and the new one is still pending | The pending cluster counts once it has an active leader |
| Operators of 864b79d have no receipts | They are recognized by two requests for the clusters with no receipt between them |
| The operators stay down | `registry --confirm-journal` tells the running process. A mark on the disk could return with an old image |

The confirmation needs no new message from operators and no new table, so both released versions work with this registry.

`ready` and `/health` do not wait for the confirmation, because `restore` and a start in sequence need the registry before the operators.
The alarm and `lucerna_registry_is_healthy` report it after 15 s.

**Cost.** After a restart of the registry, deposits and claims need a running cluster or the administrator. Each operator makes one
small synced write on its log's disk when the journal has changed, at most 5 a second, and the leader one more for each page of deposits.
The effect on order latency was not measured.

**The remainder** was [new-registry-01](new-registry-01-changes-without-receipt.md).

**Test.** `JournalConfirmationTest`.
