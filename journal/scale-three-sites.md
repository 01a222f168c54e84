# Three sites on separate machines

## Questions

Sites, three registry replicas, two archives and the manifest have run on one machine only. At 1,000,000 messages/s that machine has no
idle CPU, so it cannot answer these:

1. With CPUs, disks and links of their own, do five operators in three sites hold 1,000,000/s, and 2,000,000/s for 10 s, with whole
   feeds? Do engine threads help? Which resource sets the limit? The bare network and a TCP echo over the same hops are measured too.
2. Do 200,000 sessions on 10 million accounts and 1,000 markets keep every promise when the leader's site silently loses power at that
   rate, or at the highest that holds? The bounds are a gap of 300 ms, settlement within 5 s and a rejoin within 60 s.
3. Does a live upgrade from b9a7f895, on a state within its limits, have a gap under 50 ms, and how fast does the new cluster catch up?
4. A site loss at 200,000/s with 10 ms between sites once left two requests unanswered (P10). Does that recur?
5. How long does trading stop when all operators lose power?

## Machines

The smallest layout that answers them has 39 machines, and five more for the upgrade.

| Role | Count | Cores each | Reason |
| --- | --- | --- | --- |
| Operators, as 2+2+1 | 5 | 8 | CPU placement needs 8 |
| Gateways | 12 | 8 | After a site loss, 8 hold 25,000 sessions each |
| Registry replicas | 3 | 4 | A heap of up to 8 GiB |
| Archives | 2 | 4 | Each executes the whole log |
| Load workers | 16 | 6 | 12,500 sessions each |
| The bench's controller | 1 | 4 | |
