# The archive pin

Eleven bugs in a row came from the rule that operators keep their log for the archives. Most fixes had added a special case, so this is a review of the whole.

## The invariant

1. An operator releases an entry only after an archive that counts has stored it, or while the administrator's declaration of their loss lasts.
   An archive counts if it starts as early as the earlier archives did, and has no hole after what is released.
2. If such an archive has an entry and reaches one operator, every operator that is connected to that one releases it.

A hole in entries that another archive has stored does not disqualify an archive. Otherwise a damaged old block, or two outages of different archives, would stop trading.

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
both parts. It passed 20,000 seeds; the build runs 1,500. Of those, these faults in the pin failed: any archive counts at first 2, no check of holes 625, no check of the start 451,
the peer always wins 25, and never 15. The model has no Raft, so `ArchiveOutageTest` and `ArchiveReportTest` cover the snapshots, the leaders and the messages.

Writing the model showed that a declaration must also advance when the pruning passes no sample.
