# A request that got `STALE_NONCE` executes later

State: fixed.

A model tester showed it on real processes. During an unconfirmed forward step of the clocks, the repeat of a withdrawal got `STALE_NONCE`. After the step was undone, its first attempt executed.
A nonce that was too far ahead had the same fault, without any step.

**Cause.** The rejection stored nothing, and the clock can reach the nonce.

**Fix.** Under rules version 6, a validly signed text whose nonce is too far from the clock gets a permanent entry in the idempotency table, or `NOT_EXECUTED` if there is no room.
Every executed text gets an entry for 10 minutes, so its repeat has the first result also after later requests.

**Rejected.** Raising the last nonce would replace the last executed request's result, and a nonce far ahead would lock the owner out.

**Cost.** 128 bytes for each such request, within the account's limit of permanent entries.

**Tests.** `OwnerKeyScenarioTest.aStaleNonceStaysStaleWhenTheClockReachesIt` and `aReplayHasNoEffectEvenIfTheRequestWasRejected`. The second, and the withdrawal of `owner-key-scenarios.js`, used to expect `STALE_NONCE` for the repeat of an executed request.
