# fifth-servers-02: a funding from 0.1.0 is deposited twice after an accepted loss

State: fixed.

**Found by** an independent model tester, on real processes, in the fix of [fourth-ops-01](fourth-ops-01-repeated-funding-credited-twice.md).

**Symptom.** Under 0.1.0, funding 900 deposited 500, and funding 5 paid only a wallet. After the migration and a loss of both copies before the next checkpoint, a repetition of funding 900 deposited again.

**Cause.** A receipt named only the first of the fundings that ended at one deposit number. A database of version 1 orders them by request id.

**Fix.** A receipt names all of them, as the summaries did, within its limit of 64 fundings. More than 64 that end at one number of a migrated database can still hide the right one until it is checkpointed.

**Test.** `AcceptedLossTest.repeatsNoDepositOfAFundingWhoseOrderWasLost`.
