# found-tools-05: the console names a false start of its list of trades

State: fixed.

**Found by** an independent model tester.

**Symptom.** From the 21st trade on, the heading named a time after which trades were missing.

**Cause.** The fix of [console finding 6](console-01-to-09-misleading-displays.md) kept the start when the list dropped its oldest trade.

**Fix.** Only a list that is not full names its start.

**Cost.** None.

**Test.** `demo.test.js`.
