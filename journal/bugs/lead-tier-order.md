# lead-tier-order: `admin set-market` rejects `--tier` options that are out of order

State: fixed.

**Found by** an independent model tester.

**Cause.** The command relied on a sorted map as the option's field, which picocli replaces.

**Fix.** It sorts the tiers itself.

The tester also noted that the position limit of a market with the default highest price cannot rise. That follows from the rules' bound on a notional, and the manual now says how to leave room.

**Cost.** None.

**Test.** `AdministrationTest.acceptsTiersInAnyOrder`.
