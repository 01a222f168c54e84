# lead-unsubscribe-during-rejection: `unsubscribe` does not end a rejected account stream

State: fixed.

**Found by** the author of the fix of [fifth-clients-03](fifth-clients-03-watch-account-ignores-rejection.md), which caused it, by reading. That fix stays, because a silent stream is worse than one that resumes.

**Symptom.** A stream whose subscription was rejected subscribes again after `unsubscribe(ACCOUNT)`.

**Cause.** Between two attempts there is no subscription to remove, and nothing cancels the scheduled attempt.

**Fix.** `unsubscribe` removes the feed's listeners, and a stream runs its tasks and callbacks only while it is one. That also ends a stream that is reading the archive.

**Test.** `StreamConsumersTest.endsARejectedStreamAtUnsubscribe` and `endsTheRecoveryOfAStreamAtUnsubscribe`.
