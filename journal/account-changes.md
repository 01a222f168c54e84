# Account and key changes reach gateways as outputs

## Problem
A gateway learned a rate limit only from a login, and kept a listen key in the connection number of a slot. So each key in use
logged in every 10 s: a login and a disconnect, or 40,000 inputs a second for 200,000 keys (computed), and one more login with an open
stream. A change still took up to 10 s.

## Options
| Option | Verdict |
| --- | --- |
| Events in the account's stream | A key without the `read` scope has no stream, and old clients and archives would meet new events in its sequence |
| An output for each session of the account | The engine has no index from accounts to sessions, so each change would scan all sessions |
| End the account's sessions | Starts cancel-on-disconnect |
| **Broadcast a rate limit to all shards; notify a key's own web sessions** | Chosen. A notice is lost only with the leader's link, after which a shard already repeats each login. That login's output now carries both values |

Shards share an account's budget and hear of a change at different times, so both outputs carry an input position, and the highest wins.

## Listen keys
`UpdateListenKey` acts on two fields of the key's record, which grows from 32 to 64 bytes. The expiry is in steady time. No timer
exists: a gateway with an open stream asks once when the expiry that it knows has passed.

Under rules 2 to 4 a gateway could accept every authentic token, but that revives deleted keys, and an exchange that is opened cold keeps
those rules for as long as its administrator likes. So the logins remain for those rules only, in `webapi.legacy`. The engine takes the higher of
its fields and the old slot at each use, not once at the handoff, because a gateway of the last release keeps writing that slot. Such a gateway does not see
a deletion made through a new one, and serves that key for at most the rest of its hour.

The goal was less code, and it was missed: 393 lines became 450, plus 255 that go when rules version 4 does.

## Status of an unknown outcome
| Status | Hummingbot, new order | Binance's SDK | CCXT |
| --- | --- | --- | --- |
| 504 | Marks it failed | Repeats a `DELETE`; hides `code` | Reads `code` |
| 503 with Binance's text | Keeps tracking it | The same | Reads `code` |
| 408 | Marks it failed | Reports `code`, and repeats nothing | Reads `code` |

No status suits all, so `POST` gets 503 and the other methods 408. Hummingbot's column comes from its source.
