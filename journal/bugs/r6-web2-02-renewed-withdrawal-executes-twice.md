# "Send again" withdraws twice after a crash of the browser

State: fixed.

**Found by** a model tester, who killed Chromium after a paused withdrawal had succeeded. It was a regression of the fix for `r6-ids-lead-paused-withdrawal-is-stale`.

**How it showed.** After the restart the page offered the same withdrawal again, and executed it a second time.

**Cause.** The renewed nonce was only in `localStorage`, which is flushed seconds later. The crash restored the old nonce, which still "never executes", so the page renewed it again.

**Fix.** Each nonce has at most one renewal, which is in IndexedDB with strict durability before it is sent. A restored request follows its stored renewals.

**Cost.** One small record for each renewal, which is never deleted.

**Rejected.** Saying "never executes" only while the nonce exceeds the last one misses a renewal that is still in transit.

**Test.** "repeats the renewed withdrawal if a crash has restored the paused one in localStorage" in `trading-page.test.js`.
