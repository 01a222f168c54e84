# The registry's journal is never truncated

State: open.

**Found by** an earlier model review.

**How it showed.** The journal and the operators' copies grow by about 350 bytes for each funding. A full volume stops deposits and claims.

**Cause.** Replicas and operators restore the tables from the first entry on.

**Possible fix.** Compact the journal behind a snapshot that the receipts cover. There was no time to attempt it.

**Test.** `JournalGrowthTest`, an expected failure. It shows the growth, and fills no volume.
