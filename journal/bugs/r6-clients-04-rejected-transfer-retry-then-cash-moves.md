# A withdrawal or transfer executes after its retry was rejected

State: fixed.

A model tester showed it on real processes. The first attempt waited in a paused gateway, and its retry at another got `INSUFFICIENT_FUNDS`.
Once the cash was free, the first attempt executed.

**Cause.** The idempotency table stored a transfer id only after a success.

**Fix.** Under rules version 6, `TransferOutcomes` stores the first outcome of each id, whatever it is. Withdrawals, transfers, margin adjustments and signed requests all use it.
`UNKNOWN_ACCOUNT` is stored too, because the account can appear later. If there is no room for now, the result is `NOT_EXECUTED`, which is not final.

**Cost.** A rejected id is used up: a request with other terms needs a new one.

**Tests.** `TransferOutcomeTest.aDelayedAttemptGetsTheRejectionOfItsRetry` and `aTransferToAnUnknownAccountStaysRejectedOnceThatExists`.
