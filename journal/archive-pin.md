# The archive pin

[Replication slots](replication-slots.md) have replaced this mechanism.

Eleven bugs in a row came from the rule that operators keep their log for the archives. Most fixes had added a special case, so this is a review of the whole.

## The invariant

1. An operator releases an entry only after an archive that counts has stored it, or while the administrator's declaration of their loss lasts.
   An archive counts if it is as complete as the best one so far: it starts as early, and has no later hole.
2. If such an archive has an entry and reaches one operator, every operator that is connected to that one releases it.

If the only archive that counts loses a block of released entries, it still counts, since there is no better one to wait for. An archive that was silent for an epoch
no longer stands in the way of that. At first any such hole was excused, which was
[third-money-05](bugs/third-money-05-two-archives-each-get-a-hole.md).

Three paths drop unreleased entries from one log, while another keeps them: a standby that is short of space, a prefix with a damaged record, and a follower whose
leader no longer has the entries that it needs, because that leader's disk was replaced.

## The mechanism

The bugs had one cause: an operator that knew nothing counted any archive. Its knowledge was therefore unsafe for others, and each path between operators needed its own filter.

An operator that knows nothing now requires the whole history. So all knowledge is safe, and one status and one merge serve peers and new clusters: the status that reaches
the furthest position wins. A declaration is such a status too. It takes the present position, and advances with the pruning, so that an archive ends it only after it has recorded its hole.
Any archive counts only on evidence that the exchange had none: an active operator has run without one, or the source cluster is of the first release.

A position alone does not name an entry, since a restore or a rollback reuses it. So a report also has the log time of its last entry, and releases nothing later.

Rejected:

- A counter of declarations. A declaration that one operator had kept through a long outage would have released the log much later.
- A new round of that counter at each rollback. An operator does not see every rollback, and the archive reports before it has compared histories.
- Adopting a peer's coverage, and otherwise counting any archive. That leaves the operator that hears no peer, and the source cluster of an earlier release.

## Checks

`ArchivePinModelTest` runs the real pins of three operators and two modelled archives through restarts, emptied disks, empty mount points, holes, declarations and handoffs, and checks
both parts. The build runs 1,500 seeds, and 20,000 passed. Of the 1,500, these faults in the pin failed: any archive counts at first 2, no check of holes 784, no check of the start 3,
the peer always wins 115, the peer never wins 158, and any old hole is excused 347. The model has no Raft, so `ArchiveOutageTest` and `ArchiveReportTest` cover the snapshots, the leaders and the messages.

The model excludes no fault, but has two outcomes that the manual names. An archive may count after losing entries that it had stored, as when it has run on an empty mount point that
got every entry. If every disk that held an unarchived entry is emptied in turn, the operators wait until a declaration. An earlier version avoided those two faults instead, which an independent model reviewer rejected.
Each seed ends in two ways: a repaired archive must count without a declaration, and any archive after one.

Each seed also runs with archives that resume at the oldest held entry ([third-archive-01](bugs/third-archive-01-archive-skips-kept-entries.md)). Of 20,000 such seeds, 3766 and 13880 fail the model's check of a prune. In both traces a running
archive holds the pruned entry, and the other archive is no more complete. The model's exception for two incomplete archives reads only their volumes, and one of them ran on its mount point. The check was left as it is.
