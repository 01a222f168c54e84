# A way out of a fatal input

**Problem.** If the engine threw or looped on one batch, every operator stopped there at every start, until someone built a fix.

## What a rejected batch does

| Option | Verdict |
| --- | --- |
| It executes as an empty batch | The gateways resend the unanswered request to the next leader, which stops again |
| A new entry kind and a new result code | Every reader of the log needs it, and released rules cannot give that result |
| Each request in it gets an expiry in the past | Chosen. The stored result `EXPIRED` answers resends, and the entry stays an ordinary batch under all rules |

The cost: other traders' requests in that batch expire too, and a fault in a login, a deposit or sliced work cannot be rejected.

## Where the rejection is recorded

| Option | Verdict |
| --- | --- |
| A later log entry | No leader can append without a state, and each reader would have to look ahead |
| Truncate the logs before the batch | An operator that missed it has the longest log, and replicates the batch again |
| A certificate that readers consult | Archives, backups, new clusters and wiped operators would all need a copy |
| Replace the payload in each log | Chosen. The length, index and term stay, and one rename replaces the segment. All readers follow unchanged |

Logs can then differ at one index and term. An operator with the original entry does not finish it, and if a corrected build lets it, its hash is outvoted.
No log changes before a majority has signed, so that Raft cannot spread a minority's change.

## Why no released result changes

A result is released only after a majority has hashed the entry. An operator signs while it is stopped, after its host has reproduced the failure, and only if
its own output mark and every gateway's released entry precede the batch. A reproduced failure alone would not do: an engine that was restored from a snapshot can fail
where the live one did not. If a gateway's record is wrong, the other records and the marks still make a replay with other outputs diverge.

The failing position comes from an offline replay of single entries, because a run of entries does not show which one failed.

## A release that miscomputes

A corrected build diverges from the log of such a release, so no ordinary handoff can replace it.

| Option | Verdict |
| --- | --- |
| Green replays without comparing hashes | Its state would differ from what clients were told |
| A green that has diverged loads the snapshot at `SEAL` | It keeps reloading and diverging before that, so it never has a ready leader |
| Green is created to adopt, and imports only the outcome | Chosen. `SEAL`, `COMMIT`, `ABORT` and their witnesses stay as they are |

The flag is in the approvals, the announcement and the logged plan, each of which keeps its earlier bytes without it. An archive stores only some snapshots,
which the first test on real processes showed by lacking the adopted one, so that one is now always due. An archive skips a difference only up to an adopted
state: skipping to any certified one would hide a wrong build behind gaps.

On a busy machine, `reference.toml` at a fiftieth of its size paused for 2.3 s. The benchmark reported that pause under P8 and P9, and no other violation.

## Independent review (model-labelled)

The review read the code and ran the existing tests once. It added no scenario.

- `FatalInputRunbookTest`, `AdoptionRunbookTest`, `FatalInputTest` and `AdoptionTest` pass. The test with a loop and an exception takes 66 s, including
  both rejections, the cluster's start and a replay. It has three operators, no load and a short log.
- `BackupRunbookTest` changed only the index of its runbook block.
- `FatalInputTest` keeps its assertion and time limits, and also asserts that the batch was not verified. Its fault is narrower: `FailingEngine` no longer
  fails outside a request, so no expected failure records that case. It still needs a corrected build.
- The signed approval and announcement have their own tags for an adoption, so an ordinary approval does not verify for one. Without the flag their bytes are unchanged.
- Applying a certified rejection checks only the operator's output mark, and not the gateways again. The mark is written without a sync.

## Trials on real processes (model-labelled)

These held: an operator that was absent during the rejection and returned; a resubmitted batch with a withdrawal, beside four deposits; a handoff after a
rejection; and a claim after an adoption and an index rebuild. In one of two runs that rebuild extended the reported gap back to the start, because the indexer discarded its unwritten batch at the entry that differed, and a
rebuild runs so fast that this batch held the whole history. It now writes that batch first, as it does before a hole or a damaged segment.

A stale certificate failed in two ways, while the log still had its entry. It blocked the rejection of a later batch, because `checkOutputMark` throws inside
`applyRejections`. And with one operator's snapshot directory and output mark removed, it expired an executed withdrawal in that operator's log. That operator
detected its divergence and stopped serving, and the client's cash stayed right.

The command had applied every certificate in the directory. Now it always replays first, and changes only the entry on which its build fails, after it has checked
the marks of all local operators that hold that entry. Skipping only the certificates that a local operator has passed would have left a host with one operator
unprotected. The cost is a second replay on separate hosts, and an operator that was away must run the command with the build that fails.

One run used a directory and a loopback address for each host, 5 orders a second, and epochs of 15 s. Two operators rejected the batch, and the third followed once they were trading.
Trading resumed 14 s after the first command, and 21 s after the last acknowledgment, with no acknowledged order lost. The runbook said to revoke the sender's key, but the command printed only a session id, so it now prints each sender's key id.
An adoption with `upgrade approve --adopt-state` on the same hosts lost no order, and an approval without the option was refused.

Not tested on real processes: heavy load, a deposit or an owner's request in the batch, and an exception in a parallel window.
