# new-registry-01: A rollback of both copies goes undetected if no receipt covers the lost changes

State: fixed.

**Found** while fixing [kb01](kb01-claim-paid-twice.md), of which it is the remainder. An independent model tester showed it for changes made while only a minority of the operators ran.

**Symptom.** Both copies returned to a state that contained a majority's receipts. The later changes were lost with no alarm, and a confirmed claim was paid again.

**Cause.** The check after a start hears from a majority, but no change waited until a majority had its receipt.

**Fix.** `ReceiptQuorum` holds back the answer to a deposit, funding or claim until a majority has presented a receipt for the end of the journal. The two majorities intersect.

| Case | Rule |
| --- | --- |
| The operator could not write the receipt | It presents only what it has synced |
| A repetition changes nothing | It waits too, because the first attempt may lack receipts |
| No majority has stored a receipt for 5 s, or no cluster has run yet | The attempt is refused before the transaction. The status is 503 with that cause, because a 4xx would also deny an earlier attempt whose outcome is unknown |
| The majority is lost later | 503 after 10 s, and the outcome is unknown |
| A pending cluster can take over without the registry, and then confirm an old journal | Both clusters need a majority, until the pending one has an active leader |
| Operators of 4cf8e2c | They count. They do not sync their receipts, so a power loss can still take one |
| Operators of 864b79d | They count without a receipt, or transfers would stop while they run |
| A restore | It keeps the receipts, and an empty operator gets one at its first request |
| The operators stay down | `registry --confirm-journal` waives the receipts until a majority returns |
| The requests of one address run in sequence | The wait is a future outside that queue |
| The leader reads an announcement after its last receipt | It renews the receipt before it logs the announcement |

No message or table is new. Reads do not wait, so a wallet can show a transfer whose outcome is still unknown.

The fix was designed twice before and not built, because claims were promised to work while the cluster is down. That promise is withdrawn. A mark of the last claim
beside the registry's keys was rejected, because it returns with an old disk image.

**Cost.** Transfers need a majority of the operators, and during a pending upgrade of both clusters. Each waits for two renewals, so operators renew every 25 ms for a second
after a change, with up to 40 small synced writes a second on the log's disk. On 32 cores at a load average of 180, fundings in sequence took a median of 176 ms, and 229 ms after an idle period.
An idle machine and the effect on order latency were not measured.

**Other reproductions.** [Seven](../reproductions.md) need a transfer to be confirmed without a majority, so they now stop at their set-up.

**Test.** `ReceiptQuorumTest`, `JournalConfirmationTest.paysNoClaimAgainThatNoReceiptCovers` and `DepositRecoveryTest.presentsNoReceiptThatItCouldNotStore`.

The tester's script ignores the answer to its first claim, which is now an unknown outcome, and so still reports the only confirmed payment as a second one. In an adapted
copy, the claim was refused without a change while a minority ran and paid once a majority ran, and the rollback then raised the alarm.
