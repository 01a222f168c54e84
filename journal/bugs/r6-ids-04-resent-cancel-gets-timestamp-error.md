# A resent cancel gets -1021 although it succeeded

State: fixed.

A model tester showed it with Binance's SDK in 4 of 4 runs, with replies delayed by 3.3 s.

**Cause.** The SDK sends one signature at 0, 2 and 5 s. `Authenticator` rejected the third attempt for its receive window before `RecentCancels` was consulted.

**Fix.** All five cancel calls pass authentication for 60 s, and submit through `RecentCancels`, which checks the window. A late or refused attempt gets an earlier one's success, or -1007 while one is pending. See also [another gateway](r6-k22-resent-cancel-reports-failure.md).

**Cost.** A captured cancel can be replayed for 60 s to read its order's reply. It cancels nothing then.

**Test.** `CallEffectTest.answersACancelThatIsResentAfterItsReceiveWindowWithItsFirstSuccess`, `answersALateCancelOnlyFromItsEarlierAttempt` and `reportsAnUnknownOutcomeToALateCancelWhoseFirstAttemptIsPending`.
