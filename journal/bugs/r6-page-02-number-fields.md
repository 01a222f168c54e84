# r6-page-02: a number field sends another number

State: fixed.

**Found by** a model tester, in Chromium on real processes.

**How it showed.** `1,5` bought 15, and `100,50` sent 10050. The mouse wheel changed a focused quantity.

**Cause.** Chromium's `type="number"` drops a comma and steps on the wheel.

**Fix.** The fields are text. One parser takes a decimal point or comma, and refuses everything else, including a comma that could separate thousands.

**Cost.** None.

**Test.** `trading-page.test.js`: "sends the number that was typed, to the market that the form names".
