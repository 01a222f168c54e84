# An upgrade changes the build first, and the rules later

## Problem

A handoff changed the build and the rules together, so going back to the earlier build meant a return to its rules. Each release then needed a conversion of its new state into a format that
could not hold it. Five open bugs had that cause: a return forgot the ids of withdrawals, the insurance draws, the cover of a claim and an order's collateral, or any trader could block it.
One withdrawal id was enough to require `--accept-loss`, so nearly every real return would have lost something.

2dc7f208 is the last release with returns, and 72cffff5 the last commit.

## Options

| Option | Outcome |
| --- | --- |
| Refuse only the returns that lose state | It keeps all the code, and one withdrawal by any trader blocks every return. This was [the first design](return-to-earlier-rules.md) |
| Let the administrator consent to the loss | It was in 2dc7f208, in about 250 lines. The losses remained |
| The rules never fall | Chosen. A fault in raised rules needs a corrected build |

Stored logs and archives can have a return from rules version 6 or earlier, so `ExchangeState.setRulesVersion` keeps those conversions. State of version 7 and later needs none.

## Design

The handoff keeps the rules version. Blue aborts an announcement with another, and green reports a defect, which also stops the command of 2dc7f208. `upgrade raise-rules` then sends a request to every operator,
and the leader appends one `RAISE_RULES` entry. The entry changes `ClusterState`, so operators, archives and replays all switch at the same position, and a leader's crash needs no handling: the entry is in the log or the request is repeated.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When | At once, between two batches | At an epoch's end: the command would wait up to ten minutes, and the request would have to survive a change of leader. A second handoff to the same build: six more processes and two epochs |
| Inputs in the leader's queue | The leader stops taking inputs until the entry is verified, and the gateways resend, as after an abort | Keeping them: a disconnect is dated in log time before version 5 and in steady time from it on, so one that crossed the entry would be misdated |
| How long an operator keeps the request | One duty cycle. It closes the link, and the command's redial repeats the request | Until it leads: a request that a pending handoff blocked would take effect long after the command had failed |
| Who consents | The administrator alone, up to the version of the operators' build. Their majority approved that cluster | Signed approvals through the registry, as for a handoff: a new record and journal entry, and no raise while the registry is down |
| Who checks the builds | The command, from each status port. It reaches the archives, the registry and idle operators, which the leader need not | The leader alone. HTTPS for those reads: operators with the certificates of 0.1.0 did not answer, so their exchange could not be raised |
| A server that does not answer | Refused, unless `--assume-upgraded` names it | Ignoring it: it may only be cut off from the administrator |
| A gateway of 2dc7f208 that returns later | The leader never reports itself to it as leader, and raises an alarm. It still witnesses | Closing its links: recoveries would wait for it |

## What assumed that a cluster has one rules version

- The registry refused a checkpoint whose version was not the announced one. It now refuses only a lower one, so it must be upgraded before the raise.
- The leader logged output hashes only if `cluster-G.toml` had version 6, so that 9953d830 could read its log. It now always does.
- `restore` concluded from the registry's announcements whether the lost history could have had version 6, and so could have issued keys from the engine's range. A lost raise leaves no such trace, so it now always derives new secrets for those ids.
- The removal of a gateway read the version from the cluster's file, and now asks the operators.
- A first guess had green compare its file with its own state. A cluster that adopts the state loads one checkpoint and replays nothing, so one created just after a raise would have stayed `DEGRADED`, in the very case that needs it. Blue now reports its version.
- Before version 5 the engine derives steady time from the wall clocks, and the leader kept its own beside it, unused. After a backward step of 3 s the leader's was ahead, so the raise fired timers early. A new cluster never had that problem. The leader now starts its steady clock at the raise (`SteadyTimeTest.raiseAfterABackwardStepFiresNoTimerEarly`).

## Independent test (model-labelled)

It found no fault in the product. Unless stated, each case ran once, on real processes and four shared cores of an overloaded machine.

| Case | Outcome |
| --- | --- |
| From 2dc7f208, back to it, and forward again with the raise (`LiveUpgradeTest`) | The longest pause was 427 ms, and 243 ms in a second run |
| The leader killed as it logged `Raised the rules`, while a client traded | The command succeeded. The longest pause was 196 ms, and all 3,775 trades were in the account and its history |
| That operator started on 2dc7f208, before and after its peers pruned the entry | It exits with `unknown entry kind: code=7`, or with `rulesVersion=7 is outside [1, 6]`. On this release it then catches up from the same disk |
| An archive started on 2dc7f208 after the raise | It stores the log, indexes nothing, and raises an alarm. On this release it then has every fill |
| `--adopt-state` after the raise, and then a restore from a backup before the raise with `--archive` | Both keep rules version 7 and the accounts |

The earlier release's messages do not name the remedy, so the manual now does. An `upgrade run` interrupted during the raise was only read, not run. A restore that loses the entry was not tried.
