# fifth-sdk-04: a second gap waits for the timer of the ticker's backfill

State: fixed.

Found by an independent model tester, on real processes. The refusals came with the fix of fourth-clients-05.

**Symptom.** After two gaps in one minute, an idle market's ticker was refused until that minute's end, and an active market's for a further minute.

**Cause.** During a backfill, `Tickers.startBackfill` refused all markets but started no attempt. The pending one ran at the minute's end, and took the new minute as incomplete too.

**Fix.** A gap cancels the scheduled attempt and starts one at once. If an attempt is running, the next follows 1 s after its end.

**Cost.** Each gap causes one more read of the candles. At most one attempt runs at a time.

**Test.** `TickerTest.repeatsTheBackfillAfterAGapBetweenTwoAttempts`.

**Wrong guess.** A gap during a running attempt seemed to wait too, but `repeatsTheBackfillAfterAGapDuringAnAttempt` also passes without the fix.
