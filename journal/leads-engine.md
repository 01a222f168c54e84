# Leads about the engine and the clocks

Independent model testers read these in the code. Those that were bugs have their own files, named `bugs/lead-*`.

**A fill-or-kill order fills in part.** Fixed earlier by [engine-01](bugs/engine-01-cache-outlives-clock-step.md). The dry run and the matcher could disagree only through that stale cache.

**Timer drift shortens the disconnect grace, ages prices and starts the grace period.** Fixed earlier by [record-01](bugs/record-01-message-delay-fires-timers-early.md).

**Premium samples survive relisting; a negative insurance fund; a return to rules version 2; a long list of `SetMarketMode`.** Settled in [lead-engine-02](bugs/lead-engine-02-other-leads.md).

**Voided orders count in the samples.** Fixed earlier by [lead-engine-01](bugs/lead-engine-01-voided-orders-in-samples.md).

**A deposit to a high account id takes 1.5 GB.** Fixed earlier by [kb21](bugs/kb21-state-exceeds-memory.md). [Scattered ids](bugs/lead-scattered-account-ids.md) were the rest.

**Funding stops silently at its index bound.** Only under rules version 2, whose outputs cannot change. From version 3 the index wraps around, and a rate that does not fit waits for a scan or is refused
(`FundingLimitTest`).

**A deposit beyond 2^59 in all credits nothing, and one for an invalid id goes to account 0.** No bug: those rules only make the engine total. Deposits come from the registry alone, which refuses both before it debits
a wallet, with `SUPPLY_LIMIT` and `INVALID_REQUEST` (`Ledger.insertDeposit`, `LedgerTest.refusedFundingHasNoPartialEffect`). Its limits are the engine's.

**The stale leverage cache diverges in an upgrade or a single restart.** It did, and [r6-engine-01](bugs/r6-engine-01-leverage-cache.md) fixed both. `CacheTwinTest` compares engines with and without reads and restores.

**Parallel windows trust that cache.** They read the same sums, which the one setter of the leverage now discards. `ParallelWindowTest` changes leverages and margin modes between its windows, and compares them with the serial and the reference engine.
They have not run under such changes on real processes.

**Other accounts' due stops decide whether an account is liquidated first.** Fixed with [r6-engine-05](bugs/r6-engine-05-deferred-stops-delay-other-stops.md).

**Deferred stops keep work pending without end.** True, and by reading it loses nothing. Each report starts a round of one batch for every 32 deferred stops, so enough of them fill the time between reports.
The slices are bounded, other holders' retries take turns with them, and the leader logs an empty batch only while it has no input and few batches outstanding. So the log grows no faster than under a steady flow of orders. That rate was not measured.

**Removals of tied and reduce-only orders have no budget.** [Confirmed, and fixed](bugs/r6-engine-lead-08-trimming-has-no-budget.md).
