# An amend of an untriggered stop is -2021

State: fixed.

**Found by** a model tester.

**How it showed.** That code means that the order would trigger at once.

**Cause.** The engine has one result code for both.

**Fix.** An amend maps it to -1130, and says to replace the stop.

**Cost.** None.

**Test.** `CallEffectTest.rejectsTheAmendOfAnUntriggeredStopAsABadParameter`.
