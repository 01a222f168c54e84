# kb07-cancel-symbol: a cancel by a key that may not read can ignore its symbol

State: open.

This is what remains of a documented limit; see kb07-web.

**How it shows.** A key with the `trade` scope alone cancels an order by its id, with the `symbol` of another market. The order was placed through another
gateway, or before the key's latest 1,024. It is cancelled, although the call should be error -2011.

**Cause.** The engine's cancel has no market, and such a key may not read the order.

**Attempts.** The gateway remembers the markets of the key's placements, which covers the usual case. Refusing every cancel that it cannot check was rejected:
the stock clients always send `symbol`, so such a key could not cancel its orders after a gateway's restart, which is worse than cancelling the order that it named. Letting
the web API's slots read an order would give that read to any holder of the key. The full fix is a market id in `CancelOrder`, under a new rules version; it was not attempted.

**Test.** `CallEffectTest.checksTheMarketOfAnyOrderForAKeyThatMayNotRead` is an expected failure.
