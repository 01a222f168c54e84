# The retry of an amended order reports its old price

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A key without `read` got the new quantity with the old price, and the retry's time as `time`.

**Cause.** When the order could not be read, the reply combined the request's terms with the result.

**Fix.** That reply leaves out `price` and the creation time.

**Cost.** It also lacks them if the order was never amended.

**Test.** `CallEffectTest.omitsTheTermsThatARetryCannotRead`.
