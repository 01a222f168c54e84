# How much the differential test detects

The problem: agreement between two engines proves little unless the histories reach the code that can be wrong.

The first comparison disagreed on 4 of 300 seeds, for two reasons, both gaps in the rules page: revoking a key twice, and
an orders cursor with an undefined side. With those defined, 1,000 seeds of 400 batches agreed (about 145,000 trades in
the book, 9,000 liquidation fills and 9,000 deleveraging trades). Both engines were written by models from one page, so
a rule that is wrong on that page is wrong in both; the scenario tests and the stream auditor check against expected
values that do not come from it.

To measure the tests, 214 single-line mutants of the production engine were run against them (a comparison made strict
or loose, a rounding reversed, a copy-on-write call or a cache update deleted, a bound replaced by the mark).

| Tests | Result |
| --- | --- |
| 40 seeds and the scenarios, on the first 100 mutants | 78 detected. Missed: liquidation at exactly maintenance margin, and other exact thresholds |
| With `BoundaryTest`, on the other 114 | 86 detected. Missed: unsafe cached margin bounds |
| With `MarginThresholdTest` and further boundary cases, on all | 175 of 214 detected |

A wrong guess: histories with calm prices were expected to expose every unsafe margin bound. They missed three, because
slack in one bound hides an error in another unless an account is within a fraction of a percent of its limit.

Of the 39 survivors, most look equivalent on reading (a fast path that falls back to the exact check, a second
copy-on-write call on the same record). The rest sit at limits that no test reaches: the highest account and key id, the
total caps on orders and sessions, and fee or fund cash at `BALANCE_LIMIT`.

`HighestIdTest` and `FeeLimitScenarioTest` now reach the ids and the fee account's limit. Two mutants there, of the highest account id and of that limit, were tried again, and both are detected.
The other mutants were not run again. The total caps and the fund's limit still have no test.

## Against the released engine

Rules version 5 rewrote code that versions 2 to 4 share, and the reference engine changed with it, so their agreement says nothing about the release.
The 897 reference tests of b9a7f895 were therefore run once with the engine of 88221661 beside the released one, in a second class loader; 14 are skipped there.
The outputs of 4.9 million batches, the bytes of 19,700 snapshots and 22 million replies were equal. The new engine continued from the released one's snapshots.

Replies were first converted to schema version 3. `ExchangeReply` was left out, because it reports the size of the state in memory, which changed.
So were three further test classes, which measure memory or alter the engine by reflection.
