# r6-page-03: a form's values go to another market

State: fixed.

**Found by** a model tester, in Chromium on real processes.

**How it showed.** After Back or a change of market, a form for 2 SOL bought 2 BTC. The mode box disagreed with the heading, and the previous market's fills stayed for a moment.

**Cause.** The browser restored the fields but not the market. Nothing reset the forms, and replies for the previous market were rendered.

**Fix.** The tab remembers its market, and the order button names it. A change of market or Back resets the forms and fills. Leverage and mode show the exchange's values, and replies for another market are dropped.

**Cost.** None.

**Test.** `trading-page.test.js`: "sends the number that was typed, to the market that the form names".
