# new-web-01: a cancel with a symbol is refused by the read budget

State: fixed.

Found by an independent model tester. It was a regression from the fix of kb07-web, and was never released.

**How it showed.** Of 1,500 cancels with `symbol` at another gateway than that of their orders, up to 500 got -1003, and those orders stayed open.

**Cause.** The check of the symbol read the order, and a failure of that read failed the cancel.

**Fix.** The read is optional: if it fails or times out, the cancel goes ahead.

**Cost.** Such a cancel ignores a wrong symbol; see kb07-cancel-symbol. The read still counts in the account's read budget when it is made.

**Test.** `CallEffectTest.cancelsAnOrderWhoseReadIsRateLimited`.
