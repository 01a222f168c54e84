# lead-scattered-ids: scattered account ids take memory that is not metered

State: fixed.

An independent model tester read it in the code. It is what remained of the third symptom of [kb21](kb21-state-exceeds-memory.md).

**How it showed,** by calculation. Accounts and their position directories are addressed by id, in huge pages of 2 MiB. About 3,000 accounts with random ids would touch most of those tables' 5.4 GB, and count
as 4 MB against `max_state_bytes`.

**Cause.** The meter counted records, and the kernel allocates pages.

**Fix.** A table that is under a quarter full asks for small pages, and the meter counts the 4 KiB pages that hold an account. A scattered account now counts as 8.7 KB. It can take 4 KB more, because a directory can
straddle two pages. The tables of keys and of web order counts are still metered by records; they have 185 MB at most.

**Cost.** With scattered ids, those tables have more TLB misses; not measured.

**Tests.** `RegionTest.usesHugePagesOnlyWhileItIsDense` and `SparseIdMemoryTest.scatteredAccountsCountWithThePagesThatTheyOccupy`.
