# found-clients-03: one exception of the listener ends `watchAccount`

State: fixed.

Found by an independent model tester, on real processes.

**How it showed.** The listener threw once while the stream read the archive. No later event arrived, and nothing reported that.

**Cause.** The exception left `AccountStream.recoverThrough` before it read the next page, so the stream stayed in recovery.

**Fix.** Each of the listener's three methods is called through one guard, which logs the exception.

**Cost.** None.

**Test.** `AccountStreamTest.continuesAfterAnExceptionOfTheListener`.
