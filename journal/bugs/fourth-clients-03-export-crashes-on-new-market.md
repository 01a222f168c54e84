# fourth-clients-03: an export fails at a market that was listed after its start

State: fixed.

Found by an independent model tester, on real processes.

**Symptom.** A CSV export ends with a stack trace and exit code 1 at a row of a market that was listed after its start; run it again.

**Cause.** `CsvExportCommand` reads the markets once, and its default period has no end.

**Fix.** `MarketDirectory` reads the markets again for an unknown id. That also covers `account` and `order list`, which read the markets before their rows.

**Cost.** One read for each such market.

**Test.** `MarketDirectoryTest`.
