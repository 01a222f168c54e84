# new-web-04: two parameter rules of the manual do not hold

State: fixed.

Found by an independent model tester.

**How it showed.** An unsupported parameter with an empty value was error -1104, although an empty parameter is absent. A parameter with one value in the query and
another in the body was accepted, although the manual said that two values are an error.

**Cause.** `Parameters.checkNames` included empty values. The manual's sentence was too broad.

**Fix.** The check skips empty values. The manual now says that the query overrides the body, which is what 4cf8e2c does, so existing programs keep working.

**Cost.** None.

**Test.** `CallEffectTest.ignoresAnUnsupportedParameterThatIsEmpty`.
