# A resent cancel gets -1021 although it succeeded

State: open.

A model tester showed it with Binance's SDK in 4 of 4 runs, with replies delayed by 3.3 s.

**Cause.** The SDK sends one signature at 0, 2 and 5 s. `Authenticator` rejects the third attempt for its receive window before `RecentCancels` is consulted. No fix has been tried.

**Test.** `CallEffectTest.answersACancelThatIsResentAfterItsReceiveWindowWithItsFirstSuccess`, an expected failure.
