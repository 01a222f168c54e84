# kb26-listen-key: a listen key never expires

State: fixed.

This was a documented limit.

**How it showed.** A leaked listen key read the account's events until the API key was revoked. `DELETE v1/listenKey` only closed
the open streams of one gateway, and the same key opened them again.

**Cause.** The listen key was a function of the API key alone, so that every gateway could check it without state.

**Fix.** The token has a generation. The current generation and its expiry are replicated as the connection number of the key's slot 32,767
(`ListenKeyLease`): a login raises that number, and a stale login reads it. It only rises, so racing gateways agree, and no message or rule changes.
`POST` and `PUT` renew it for 60 minutes, as at Binance. Generation 0 has the released token, and its lifetime starts at its first use.

**Rejected.** An expiry inside the token: CCXT and Binance's SDK keep their token after a renewal, so they would be locked out after an hour.
Renewals kept in each gateway's memory: another gateway, or a restarted one, would refuse a valid key.

**Cost.** A listen key call takes one or two logins, which are log entries, and a key with an open stream takes one every 10 s. The reads count in
`failed_logins_total`. The slot is one of the key's 256. A program that never renews its listen key loses its stream after an hour.

Rules version 5 [replaces the logins](../account-changes.md) by a command.

**Tests.** `ListenKeyTest`, and "ends a deleted listen key at every gateway" with Binance's SDK.
