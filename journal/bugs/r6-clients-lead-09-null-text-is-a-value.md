# The text `null` is a value in a query string

State: fixed.

A model tester showed it on real processes. Two withdrawals with `withdrawOrderId=null` both reported success, and one moved nothing.

**Cause.** Only JSON parameters dropped `null`.

**Fix.** `RestHandler` treats that text as an empty value. So no id can be `null`.

**Test.** `CallEffectTest.treatsTheTextNullAsAbsent`.
