# kb25: inputs carry no trader's signature

State: open.

This is a documented limit.

**How it shows.** A gateway, the leader or the administrator can trade and request withdrawals for any account. A withdrawal is still paid
only to the account's wallet.

**Cause.** The gateway authenticates a session with a secret that derives from the master secret, which it holds. The log has no proof from
the trader that an operator could check. A fix needs keys that only traders hold, and a new client protocol.

**Fix.** No fix has been tried yet.

**Test.** `UnsignedInputTest.executesNoRequestThatTheTraderHasNotSigned` is an expected failure.
