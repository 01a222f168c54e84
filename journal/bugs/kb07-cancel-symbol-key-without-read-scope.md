# kb07-cancel-symbol: a cancel can ignore its symbol

State: open.

This is what remains of a documented limit; see kb07-web.

**How it shows.** A key with the `trade` scope alone cancels an order by its id, with the `symbol` of another market. The order was placed through another
gateway, or before the key's latest 1,024. It is cancelled, although the call should be error -2011. Since new-web-01 and new-web-02, the same holds for a key with
the `read` scope if the read of the order fails, or if its connection has another call of the key pending.

**Cause.** The engine's cancel has no market, and such a key may not read the order. For other keys, requiring the read refused correct cancels.

**Attempts.** The gateway remembers the markets of the key's placements, which covers the usual case. Refusing every cancel that it cannot check was rejected:
the stock clients always send `symbol`, so such a key could not cancel its orders after a gateway's restart, which is worse than cancelling the order that it named. Letting
the web API's slots read an order would give that read to any holder of the key. The full fix is a market id in `CancelOrder`, under a new rules version; it was not attempted.

**Test.** `CallEffectTest.checksTheMarketOfAnyOrderForAKeyThatMayNotRead` and `checksTheMarketOfAnOrderWhoseReadFails` are expected failures.
