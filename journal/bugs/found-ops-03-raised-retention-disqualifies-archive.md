# found-ops-03: a raised retention makes the operators stop counting the only archive

State: fixed.

An independent model tester raised `retention_days` after files had expired. The operators raised a false alarm and stopped pruning, and `upgrade run` failed.

The archive reports its first position as 1 while its log reaches back to the retention limit. With a longer retention the report rose to the true first
position, which the operators took for an emptied archive. The archive now records in `log/expired-before` how far its entries have expired.

Cost: one small synced write each time that log files expire. `ExpiredPrefixTest` shows it.
