# Leads in the web API and the page that needed no change

Model testers listed them. A model judged each by the code that its row names; none was run again.

| Lead | Verdict |
| --- | --- |
| A resent cancel-all after `recvWindow` is -1021 | Intended while an order is open, and [no longer](bugs/r6-web2-01-resent-cancel-all-executes-twice.md) limited to 12 s. `CancelAllTest` has both cases |
| CCXT's `setMarginMode` with `leverage`, and `setLeverage` with `marginMode`, are -1104 | Each call changes one setting (`MarginEndpoints`). A success would report a setting that was not made |
| An amend with the order's own `timeInForce` is -1104 | An amend has no such term, and the engine cannot compare it (`AmendTerms`). Accepting it would also accept a change that is not made |
| `incomeType=COMMISSION_REBATE` is -1130 | A rebate is a `COMMISSION` (`AccountHistoryEndpoints.INCOME_TYPES`). An empty list would say that there were none |
| A list with `limit=1000` has fewer rows | It is the cost of [whole milliseconds](bugs/r6-k26-ccxt-differences.md), and each row has the mark. With `page=1` the list is full |
| `allOrders?orderId=N` is -1127 for a gap before N | If N is an order and no cursor, the list starts at that order's time (`ForcedOrderHistory.readStartTimeMs`). Otherwise the gap can hide rows of the list |
| A paused deposit gets no new nonce | It needs none: that nonce never expires, and identifies the deposit ([owner keys](../docs/owner-keys.md)) |
| A browser crash can lose a pending request | The request then is not repeated, so it executes at most once, and the page has shown no outcome. Only a renewed nonce could execute twice, and that is on disk first (`sendRenewing`) |
| Behind a proxy the page tries each gateway's own URL | It [now](bugs/r6-web2-03-page-leaves-its-only-working-gateway.md) probes them in the background, and moves only to one that answers (`leaveGateway`) |
| An unknown `GET` has status 500 | The manual says so now |
| Only two revocations pass each second | It is the [documented](../docs/protocol.md) price of a signed request: 50 of 100 tokens |
| A settlement looks like a deleveraging | It is one in the [trading rules](../docs/trading-rules.md), and its fills have that kind |
| The archive's orders lack `selfTradePreventionMode` | An `OrderEvent` has no such field, and the API leaves out what it does not know |
| The probe login on slot 32,766 can end a program's session | That slot is [reserved](../docs/protocol.md) for the web API |

Not examined:

- At a full shard, the repeated login of the largest owner's web session, and the probe login after a paused input.
- After a restore, the list of keys has one whose revocation was lost, although gateways refuse it.
- A public key of 64 `f` digits creates a key.
- Behind a proxy, one anonymous client can use up the calls that load the page, and an owner's paused connection may delay another's call.
- The page stays at a gateway that alone is cut off from the registry.
- A lowered rate limit reaches the input budget only after a pause.
