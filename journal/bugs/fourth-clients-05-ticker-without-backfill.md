# fourth-clients-05: the ticker is served before its backfill

State: open.

Found by an independent model tester, on real processes.

**Symptom.** A gateway that starts while the archive is down omits earlier trades from the 24-hour ticker, until up to 60 s after the archive is back.

**Cause.** `Tickers` serves its statistics before a backfill has succeeded, and repeats a refused one only after a minute.

**No fix was tried.**

**Test.** `TickerTest.servesNoPartialVolumeWhileTheArchiveDoesNotAnswer`, an expected failure.
