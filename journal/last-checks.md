# The last checks of rules version 6

Models ran and judged these, so the verdicts are model-labelled. Each row is a first attempt, on 32 cores. d5c0fe85 is the last commit that changes the product.

| Check | Build | Other load | Result |
| --- | --- | --- | --- |
| `bin/audit --clusters 4 --faults 200 --timing --seed 9401` | d5c0fe85 | None | Passed, with 1,909,607 acknowledgments |
| `bin/audit --handoff-matrix --clusters 4 --timing` | 1fab7181 | Builds; load average about 100 | **One of 63 failed:** the new cluster lagged by 967 ms, and the upgrade [aborted](bugs/r6-k36-handoff-aborts-on-busy-cpus.md) before its fault. Nothing was lost. It was not repeated |
| An independent record of clients, with time limits | 1fab7181 | Load average 105 to 124 | **Failed** only for [balance proofs](bugs/r6-record5-03-balance-proof-goes-back.md), in 303,000 requests, 33 faults and 7 upgrades |
| The same command | d5c0fe85 | Little | Passed: 396,769 requests, 50 faults, 9 upgrades, and a longest pause of 0.27 s. The balance proofs' bug is not fixed, and did not show |
| Simulator seeds 94,000,000 to 94,009,999 | 1fab7181 to 0dafc177, in batches of 500 | High | Passed |
| `benchmark determinism --seed 941 --fills 50000000` | 0dafc177 | High | Equal on 1, 3 and 8 threads. **The billion was not run** |
| Six workloads at full size | See [performance](../docs/performance.md) | | No violation or skipped check, and several missed bounds |
| `lucerna demo` on a fresh clone, and the packaged archive outside it | 8b33e413 | High | The archive took deposits, traded, survived its leader's kill and paid a withdrawal |

The record's checker is that of [the promise check](promise-check.md), adapted by a model that wrote no fix. It checks P1 to P7, P10 and P12 whole, and many other promises in part or not at all.
That model loosened two checks: a dead-man switch may fire 1 ms early in log time, which it saw once, and a gateway under a fault of its own may refuse orders. It did not run the checker's self-test.
The tests were not run on two cores.

## Leads that were not followed

- A claim that was open during a return to rules version 5 and the next upgrade kept its draw after it ended unpaid, so the cap read 1,250 for a fund of 2,000. By the code, an upgrade from 9953d830 does the same.
- One `--accept-loss` also covers a claim or collateral that appears after the announcement.
- `remove-archive` ignores adopted snapshots, damaged chunks and the remaining archive's index alarms.
- An empty origin marker is valid, so a copy that truncates it gets a first log.
- `diff` ignores a backup's record of damage, and a new snapshot between a backup's two scans may hide damage.
- `declare-lost archives` takes the end of the alarm as acceptance, which the loss of a majority also causes.
- A registry replica that deletes its Raft log forgets its term and vote. One that copies from a leader which fails at once may elect a replica that is behind.
- The trading page shows no pending request after a reload without a majority, and no note for an empty history after a retention.
- A standby cluster that cannot load while the only archive is cut off has no alarm that names the archive.

## The reproductions of earlier releases' bugs, on 1fab7181

A model read the log of all 101 scripts, and most of the scripts. None shows a new bug, or a bug that the journal calls fixed and that breaks a promise.
Each script and each adapted copy ran once unless stated, on a machine of 32 cores with a load average of about 70 to 190. No control was run.

| First verdict | `findings` | `faults` | All |
| --- | --- | --- | --- |
| ABSENT | 70 | 10 | 80 |
| SHOWN | 9 | 0 | 9 |
| ERROR | 10 | 2 | 12 |

Of the 80, 78 had their trigger and the right outcome. The other two use ids that the engine no longer assigns, and passed again with ids that it does.
Six of the nine SHOWN are known issues or inherent limits. `known/k11` shows the documented retry rule, `known/k23` asserts what its fix replaced, and `known/k14` shows the listed remainder of its fix.
Eleven errors come from a fix that broke the set-up, and one from the script's own check of its trigger. The adapted copies of all twelve are ABSENT.

| Script | First verdict | Explanation | Adapted copy |
| --- | --- | --- | --- |
| `known/k04` | SHOWN | Known issue. The live side of the hedge is closed; the equity stays at 20.98 | None |
| `known/k05` | SHOWN | Known issue and inherent limit. Deposits of 22 became an equity of 40.97 | None |
| `known/k11` | SHOWN | A reused id with equal terms is a retry, as P2's link to the web API manual says. The reply has `isRetry`. Neither the README nor the guarantees name this case themselves | `--late`: ABSENT. A withdrawal that was repeated after 640 s executed once |
| `known/k14` | SHOWN | Known issue: the script has one gateway, and the fix needs two with right clocks | With two gateways: ABSENT for either fast operator |
| `known/k16` | SHOWN | The first case of the limit of P12 | None |
| `known/k21` | SHOWN | Known issue. The `GAP` is marked | None |
| `known/k23` | SHOWN | The ticker still lacks the trade without an archive, but has `isPartial`, which the script does not accept | Accepts the mark: ABSENT |
| `known/k24` | SHOWN | Known issue and inherent limit | None |
| `known/k28` | SHOWN | Inherent limit under "Clocks" | None |
| `known/k01` | ERROR | No order is acknowledged while the gateway's sync stalls, which the set-up needs | Same faults after the last of eight attempts: ABSENT. The last of 2,269 acknowledged orders survived |
| `known/k03` | ERROR | The registry refuses `status` without operators, and `--confirm-journal` is gone | Tries the option and the claim: ABSENT. The first claim got 503, and the second paid once |
| `known/k10` | ERROR | No checkpoint is registered while the archive is down | Waits for signed ones: ABSENT. Epoch 8 was signed and 4 registered, and the archive restored |
| `ledger/05` | ERROR | `status` is refused while a deposit has no receipt | Reads it with `?unconfirmed`: ABSENT. Nothing was credited without a receipt, and the repetition once |
| `ledger/06` | ERROR | A deposit is no longer credited on the leader's receipt alone | Waits for that receipt: ABSENT. The registry went on without a manual step, and the repetition was credited and debited once |
| `ledger/09` | ERROR | The registry refused the command's first read, so it exited with 1 before the funding | Lets the journal be confirmed first: ABSENT. Exit code 5, then 0 for the repetition |
| `operations/04` | ERROR | The script waits for `status` while the operators are down | Waits with `?unconfirmed`: ABSENT. `restore`, `upgrade retire` and `cluster up` succeeded |
| `operations/07` | ERROR | Rules version 4 is now two steps back | Goes through version 5: ABSENT. The return to b9a7f895 was refused for the removed gateway, and trading went on |
| `operations/08` | ERROR | As `operations/04` | The same change: ABSENT. Both keys stayed revoked |
| `stress/03` | ERROR | The script checks only its last attempt for a shared batch. Eight of twelve had one, and no quote was rejected | Counts every attempt: ABSENT |
| `faults/stress/01` | ERROR | No checkpoint is registered while the only archive is cut off | With a second archive, which the first cannot reach and which stops before the read: ABSENT, 300 of 300 trades. With one archive, also 300 of 300 (see below) |
| `faults/stress/05` | ERROR | No checkpoint is registered while the archive is down | Stops the archive after the announcement: ABSENT. The upgrade stayed at `HANDED_OFF`, `retire` refused for that reason, and 300 of 300 trades were archived. The check of the archives in `retire` was not reached |
| `ledger/01` | ABSENT | The sub-account got id 16,000,000, so the funded id 11 could not collide | Funds 16,000,000: ABSENT. The registry refused it |
| `ledger/02` | ABSENT | Its id of 25,000,000 is outside the engine's new range | With 19,999,999: ABSENT. The funding and the administrator's key were refused, and the owner created a sub-account and a key |

### Further runs

- `known/k02` passes on a read without an answer, which load could also cause. In a copy, the alarms named the missing operator and gateway, and all five orders were there once that operator returned.
- `engine/01 --read`, `core/02 --simultaneous` and `stress/04 --three-replicas` are ABSENT.
- A standby cluster that started some epochs after the only archive was cut off loaded no state: it was not healthy after 240 s in one run, and at `LOADING` after 30 s in another. In the second it became healthy once the archive returned.
  The manual says that upgrades wait while all archives are down. The standby's alarms said only that it had no state and no leader.
- The first copy of `faults/stress/05` ended with a missing import, after the same refusal of `retire`. The corrected copy passed twice; only in the second run did the old cluster still lead after the 200 trades.
