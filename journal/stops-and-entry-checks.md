# Stops that stay, and one margin check

## Stops

Rules version 4 cancelled the remainder of a stop whose fill check failed, which one halted market could cause. To make that rarer it
withheld partial fills for 5 s. That deadline had three bugs of its own.

| Option | Verdict |
| --- | --- |
| Count the deadline in service time | The remainder is still lost when it ends |
| Rest the remainder at the band edge | It would cross the bids that it may not take |
| A new status for a fired order that waits | Released clients decode it as unknown |
| The remainder is untriggered again | Chosen. It fills what it can at once, and needs no deadline, resume time or new field |

An empty book, which is likely after an outage, and the step limit lost a stop in the same way. So did a failed fill check of a fired
limit order that rested. One predicate, `StopRemainders.shouldKeep`, covers all four. The cost: a remainder whose mark recovers awaits its
trigger again, and each price report retries the deferred orders, at most 32 a batch.

## The entry check

It compared equity with initial margin at the mark. The fill check also counts the fee, the distance from the mark and the collateral of
markets that are not live, and applies to reducing orders. All four seeds of `EntryAgreementTest` found an accepted order that could not trade, within 17 orders.

| Option | Verdict |
| --- | --- |
| Weaken the fill check | It is what keeps accounts solvent |
| Check the whole order at its limit price | A market order's limit is the band edge, so leveraged accounts could not close |
| Run the fill check itself in a dry run | Chosen. A constant-time bound skips it for accounts that are not near a limit |

The dry run and the reference engine counted steps differently: the production engine left out the removal of a reduce-only maker order's
excess. So a fill-or-kill order at its step limit could fill in part. Earlier rules keep that, for their replay.

With the close reasons, the engine grew by 386 lines; the deadline stays for rules version 4 in `LegacyTriggerDeferral`.

## What an independent model tester found

An amend of a fired stop still cancelled its remainder; it now stays. Expiry, a smaller position, a price report in every batch and a snapshot after
every batch showed no fault. On real processes, REST and history showed a partly filled stop correctly, and it filled after a restart.

One halted market made each order visit all of its account's positions. The check now visits the markets that are not live if they are fewer,
and the fill check takes its shortcut for an account without a position in them. Nanoseconds for an IOC order that fills nothing, with the test driver,
as the range of three alternating medians on a loaded machine:

| Positions | All live | One halted, before | One halted, after |
| --- | --- | --- | --- |
| 8 | 214 to 229 | 326 to 348 | 157 to 166 |
| 256 | 163 to 614 | 9,113 to 9,400 | 163 to 511 |
| 2,047 | 193 to 207 | 85,240 to 109,901 | 220 to 226 |

An account with a position in a market that is not live still takes the exact check, which visits all its positions.
