# kb21: The rules allow more state than memory, and accounts share global limits

State: fixed.

It follows from the limits in the trading rules. An independent model tester measured the third symptom.

**Symptoms.**

1. 2^28 open orders take 32 GiB, and an order that is alone in its page of levels 1 KiB more. Nothing refused an order when memory ran short, and
   every replay would have run out again.
2. 336 accounts with default limits could take all 2^25 - 1 price levels, after which another account's order at a new price got `LIMIT_EXCEEDED`.
3. One deposit to account 4,194,303 raised each operator's resident memory by 1.5 GB.

**Cause.** The limits were constants of the rules: none depended on the operators' memory, and none reserved a share for an account. And the thread that
faults pages in ahead took the holes of the tables that are addressed by id for used memory.

**Fix.**

1. The leader compares the memory that its state occupies with `max_state_bytes`, by default half of the machine's beside the heap. From 75% it logs a
   `MemoryPressureInput` in each batch, and every replica then rejects further resting and stop orders of accounts that have 16. At 100% gateways admit only
   cancels and reduce-only orders, under any rules version. Each operator raises an alarm from 75%.
2. Under rules version 4 the upper half of the levels is reserved: 16 orders for each of the 2^20 accounts that can have a key.
3. A table whose ids are sparse is not faulted in ahead, and only its occupied part sizes the reserves.

| Option for 1 | Result |
| --- | --- |
| A lower constant in the rules | Too low for a large machine or too high for a small one |
| Each engine checks its own memory | Replicas would diverge |
| Only the admission | A few hundred accounts could stop everyone's orders and withdrawals |

**Cost.** Near the limit, an account with 16 open orders can neither add nor reprice one. At the limit, withdrawals are refused like new orders. Deposits, logins
and unconfirmed results still take memory there, up to the rules' limits, from the other half. The leader goes by its own limit, so a follower with less
memory only raises its alarm. Operators that share a machine need the setting. With sparse ids the matching thread takes the page faults of new accounts.
One more input and one more setting.

**Tests.** `StateMemoryTest`, `MemoryPressureScenarioTest` and `SparseIdMemoryTest`, which counted 867 populated ranges instead of 42.
`GlobalLimitsTest.accountsWithDefaultLimitsLeavePriceLevelsForAnother` needs several GiB, so it runs only with `-Dlucerna.fullSize=true`.
