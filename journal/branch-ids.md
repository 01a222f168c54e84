# Comparing ancestry before terms

**Problem.** A rollback that no recovery can notice, or that `declare-lost` accepts, forks the log. When the missing operator returned, the higher term won, and
two fixes therefore took terms from the clock. With a clock that was behind, [the abandoned history erased later orders](bugs/r6-cluster2-02-earlier-declaration-outranks-new-history.md),
[also without any command](bugs/r6-ops2-lead-01-unnoticed-rollback.md), and both histories could even share a term. Restoring machine images sets disks and clocks back together.

## Options

| Option | Verdict |
| --- | --- |
| Terms from clocks | An earlier model of 40,000 histories: no violation with right clocks, 1,910 with wrong ones |
| A tag of the missing operators in the term | Built and [removed](bugs/r6-fence3-01-fence-rejects-later-history.md): it cannot tell a descendant from a sibling |
| A new cluster id at `declare-lost`, as etcd's restore has | Misses the rollback that nobody declares |
| `START` and `CONFIRM` entries with a branch id, and the list of branches in logs, snapshots and witness records | No violation in that model. It changes four stored formats and the gateways' protocol |
| **The id in the term's high bits, and the list beside the term and the vote** | The same rules. Log matching, snapshots, watermarks and gateways stay as they are, because each already carries a term |

## Design

1. **Ids.** A branch's id is `term >>> 8`. A candidate whose next term is not in the branch of its last entry adds a random 24-bit number to the id. That happens after each query,
   after a term from a foreign history, and at every 256th election. Only the candidate that drew an id begins that branch, so all of its entries descend from one.
2. **Queries** add 2^40 to the highest term, which exceeds 256 forgotten draws. The largest terms of earlier releases leave room for 6 million queries.
3. **Confirmation.** When the branch's first entry is committed, and a gateway or every operator has synced it, the leader stores its list of branches, sends it to the followers, and appends a second `TERM_START`.
   A node counts toward a commit only once it has synced the list. `getTermStartIndex` names the second entry, so every existing wait of the operator now waits for the confirmation.
4. **Votes.** A candidate must contain the voter's confirmed branch, the latest one among the answers to the voter's query, and the branch of each watermark. A log that provably lacks one of them sets no floor, and its owner votes regardless of it.
5. **Appends.** A follower ignores a leader of another branch until that leader has shown an ancestry with the follower's confirmed branch. A vote counts as that proof.
6. **Forks.** A query waits while no reporting log contains all confirmed branches. Reports count for 2 s, so the wait ends when one side is stopped.
7. **A late gateway** of a foreign branch only raises the term, once the node is a voter under a confirmed leader.

A failover inside a branch is unchanged. A recovery costs a gateway's sync, the list's sync and one more commit.

## Drafts that were wrong

- **A random step in the query's term.** A returning operator's term is adopted too, and the next election would have continued the abandoned branch.
- **Ranking logs by (confirmed branch, term, index).** A voter that has the branch but not yet its confirmation would elect a shorter log, and two leaders could confirm siblings without any rollback.
- **Treating a branch that is not listed as absent.** A snapshot can skip branches. The model's variant without a stored list then lost entries after mere power losses, in 17 of 500 runs. With `lacksBranch` it only waits.
- **Letting a forked operator rejoin a live leader.** An abandoned leader that was only paused looks the same, and destroying acknowledged orders should be a person's decision.
- **Judging the leader's placement only once it can propose.** With an operator missing, a leader that reached no gateway then neither confirmed its branch nor handed over. 2,386 simulator seeds missed that, and a scripted test found it.
- **Storing no list under a leader of 2dc7f208.** Two recoveries and a pruning during a rolling restart then looked like a fork.

## The model

`RecoveryModelTest` has 3 or 5 operators and 3 gateways, with lost, late and reordered messages, pauses, pruning, snapshots, exclusions, handoff decisions and the [witness tail](witness-tail.md).
Each run has 12 episodes of faults. The design had no violation in 20,000 runs with power losses, 20,000 with rollbacks of operators, and 3,000 with forks. These are the runs of 3,000 in which a weakened variant showed its violation.

| Variant | Violation | Runs |
| --- | --- | --- |
| `NO_ANCESTRY_IN_VOTES` | Loss | 179 |
| `NO_ANCESTRY_IN_APPENDS` | Loss | 7 |
| `SEQUENTIAL_BRANCH_IDS` | Mismatch | 25 |
| `RELEASE_BEFORE_CONFIRMATION` | Loss | 31 |
| `CONFIRMATION_BEFORE_WITNESS` | False fork | 11 |
| `PRUNING_FORGETS_BRANCHES` | False fork | 1,290 |
| `EXCLUSION_RECORD_WITHOUT_WATERMARK` | Loss | 2 |
| `READMISSION_BEFORE_RECORDS` | Loss | 13 |
| `HANDOFF_BEFORE_WITNESS` | Loss | 9 |
| `NO_TERM_FENCE` | Loss | 13 |
| `FLOOR_AT_TAIL_BASE` | Loss | 5 |
| `TAIL_WITHOUT_HASH` | Unchecked replay | 2 |
| `TAIL_IN_UNCONFIRMED_BRANCH` | No resumption | 7 |
| `UNCOMMITTED_TAIL_BASE` | No resumption | 43 |
| `NO_REPAIR` | No resumption | 80 |
| `NO_RELAY` | No resumption | 18 |
| `REPAIR_WITHOUT_COMPARISON` | Loss | 1,101 |

The search is random, so a pass is no proof. An earlier scheduler missed 4 of the 17 variants in 2,000 runs each. It now often injects the next fault directly after a release or a new record.
It omits the rejoin path, the pre-vote, empty disks, confirmation on all disks, the limit of the list and a second cluster, and its followers sync at once.

It reported two violations of the design, and both were the model's errors: a second answer replaced a peer's first, and a new leader excluded a gateway before it had logged a hash. The product does neither, and must not.

## Left to do before a release

1. An independent attack on real processes: forks by `declare-lost` and by unnoticed rollbacks, with the steps of the manual. No test has made a fork on real processes yet.
2. `ColdStartTest`, the audit and its planted bugs, and a rolling restart of the operators from 2dc7f208. `BranchTest` only imitates that release.
3. A review of the [changed fault tests](fault-test-changes.md), some of which now expect a wait.
4. All tests of the simulator and the operator on the final code, and the simulator's seeds again.
5. The time that a recovery takes, which is not measured.

## What the design leaves

- The first loss is inherent. So is the choice between two sides, which the administrator makes. If a third disk is empty, the surviving side is no majority, and needs a restore.
- A majority that hears the gateways before the forked operator goes on without waiting. The other side then keeps its disk and raises the alarm.
- A follower that has entries of a branch, and stops within the round trip before it syncs the list, does not defend them. It counted toward none of their commits.
- Three harmless states look like a fork: a disk that has missed 56 branches, a snapshot that is two branches ahead of a rolled-back log, and an operator that was down during a recovery which 2dc7f208 led and has pruned.
  Each needs that no answering log lists both branches. Nothing is lost, and an empty disk resolves it.
- A watermark that is older than every listed branch is compared by its term alone. An abandoned disk of an earlier release that has pruned past the fork can therefore win, if no operator of the new history answers.
- The registry's replicas track no branches, and still take terms from the clock, because their logs are deleted and replaced.
