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
those rules for as long as its administrator likes. So the logins remain for those rules only, in `webapi.legacy`. A gateway of the last release keeps
using the old slot, so the engine imports each login on it, and writes each change back to it.

The goal was less code, and it was missed: 393 lines became 450, plus 255 that go when rules version 4 does.

## Status of an unknown outcome
| Status | Hummingbot, new order | Binance's SDK | CCXT |
| --- | --- | --- | --- |
| 504 | Marks it failed | Repeats a `DELETE`; hides `code` | Reads `code` |
| 503 with Binance's text | Keeps tracking it | The same | Reads `code` |
| 408 | Marks it failed | Reports `code`, and repeats nothing | Reads `code` |

No status suits all, so `POST` gets 503 and the other methods 408. Hummingbot's column comes from its source.

## Independent test
A model tester ran these on real processes. The results are model-labelled.

| Test | Result |
| --- | --- |
| A deletion and a lower rate limit while the other gateway is paused for up to 8 s, paused across a failover, or killed; handoffs to rules 4 and back | Both applied in each case, and no stream got a later event |
| A gateway of b9a7f895 beside a new one, under rules 5 | **Fixed.** The engine only read the old slot. The old gateway renewed a deleted key, refused its successor, and confirmed a `DELETE` that had no effect. An engine test also showed that an expiry from a fast clock was extended at each use |
| CCXT and Binance's SDK with default settings: place, amend, cancel and batches, over REST and WebSocket, with paused operators | No unknown outcome was read as a definite one. The SDK's REST calls ended after 802 to 894 ms of its 1,000 ms timeout |
| CCXT's `cancelOrders` without a majority | **Fixed.** It returned an empty list and no error, and the orders stayed open. Batches of new orders keep their list, which both clients read correctly |
| The ticker every 50 ms across those faults | No partial volume |
| The conformance test with two renamed fields and a changed error code | It reported all three. It omits funding events, and compares only the codes of errors |
