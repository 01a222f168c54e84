# One funded owner can use up the account ids

State: open.

**Found by** a model's review. It has not been run.

**How it shows.** An owner opens an account, withdraws and claims its money, and opens the next with it. After 20 million rounds no new owner key gets an account.
With 16 sub-accounts each, 250,000 rounds take all sub-account ids of such owners.

**Cause.** An account costs nothing, and no id is ever freed.

**Design considered, and not built.** An opening fee, or a balance that must stay. Both change the settlement rules.

**Test.** None. The exhaustion takes too many rounds, and a test of a fee would assert a design that is not chosen.
