# The console misses a halt after its gateways are replaced

State: fixed.

**Found by** a model tester, in a browser against real processes.

**How it showed.** After every gateway was replaced or moved, the console showed "Trading status is unknown" until its restart, also during a halt of all markets.

**Cause.** `MarketWatcher` kept the gateway addresses of its start.

**Fix.** It loads the deployment for each connection. A failed read already closes the connection.

**Test.** `MarketWatcherTest.connectsToAGatewayThatMovedAfterItsStart`. The case was not repeated in a browser.
