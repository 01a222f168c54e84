# kb07-cancel-symbol: a cancel can ignore its symbol

State: fixed. It remained under rules versions 2 and 3, under which the web API now refuses cancels; see [links to old releases](../old-release-links.md).

That holds under rules version 4. Versions 2 and 3 must keep executing byte for byte, so an exchange keeps the bug until its upgrade is complete.

This was what remained of a documented limit; see kb07-web.

**How it showed.** A key with the `trade` scope alone cancelled an order by its id, with the `symbol` of another market. The order had been placed through another
gateway, or before the key's latest 1,024. It was cancelled, although the call should be error -2011. The same held for a key with
the `read` scope if the read of the order failed, or if its connection had another call of the key pending.

**Cause.** The engine's cancel had no market, and such a key may not read the order. For other keys, requiring the read refused correct cancels.

**Fix.** A cancel with a `symbol` is a `CancelMatchingOrder`; see [new-web-05](new-web-05-pipelined-amends-refuse-later-calls.md), which also has the cost.

**Rejected.** Refusing every cancel that the gateway cannot check: the stock clients always send `symbol`. Letting the web API's slots read an order would give that read to any holder of the key.

**Tests.** `OrderTargetTest.checksTheMarketOfAnyOrderForAKeyThatMayNotRead` and `checksTheMarketOfAnOrderWhoseReadFails`.
`checksTheMarketForAKeyThatMayNotReadUnderRulesVersion3` was an expected failure.
