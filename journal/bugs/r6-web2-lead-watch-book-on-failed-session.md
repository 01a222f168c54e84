# `watchBook` on a failed session ends silently

State: fixed.

**Found by** a model tester.

**How it showed.** The call returned normally and never ran `onFailure`, so a failure handler that watched again got nothing.

**Cause.** The first read was refused, and its retry ended because the session was closed.

**Fix.** `watchBook` throws the error that a read of that session gets. Running `onFailure` instead would loop in such a handler.

**Cost.** None.

**Test.** `StreamConsumersTest.refusesToWatchABookOnceTheSessionHasFailed`.
