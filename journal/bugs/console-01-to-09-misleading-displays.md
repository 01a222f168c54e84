# console-01-to-09: The console and the demo mislead or fail after faults

State: open.

**Found by** an independent model tester, in Chromium against real servers. No fix has been tried yet.

| Number | Symptom | Cause | Expected-failure test |
| --- | --- | --- | --- |
| 1 | The trade list lacks the trades that directly follow an outage, and is marked fresh | `MarketWatcher.closeClient` keeps the list, and the next client subscribes from the next event | None |
| 2 | A trade that a restore discarded stays in the list | The same list outlives the connection | None |
| 3 | The demo exits and deletes its exchange when its last market is halted or set to cancel-only | `ProbeOrder` throws unless its order opens | None |
| 4 | A market that never had a price rejects orders, while the console and `cluster status` say that trading runs | `MarketState.hasStaleIndex` skips an index of 0, and `TradingStatus` reads only the mode | `ExchangeStatusTest.reportsAMarketWithoutAMarkPrice` |
| 5 | A finished upgrade returns to `HANDED_OFF` for an epoch, and to `LOADING` when all operators are down | `UpgradeStatus` derives the stage only from the operators that answer now | `UpgradeStatusTest.doesNotReturnToLoadingWhenNoOperatorAnswers`, for `LOADING` |
| 6 | After a switch of markets the trade list is empty, and marked fresh | A market is subscribed only once a page shows it | None |
| 7 | An open page keeps the markets of an earlier exchange on the same port | `renderPage` keeps the selector's entries | None |
| 8 | After the deployment is deleted and created again, a running console mixes both exchanges | It loads `lucerna.toml` once | None |
| 9 | The load panels stay fresh without gateways; an abort without a leader shows no reason; an election briefly blames the network; `--port 70000` prints a stack trace | For the port: `ConsoleServer` catches only `IOException`. The others were not traced | `AdministratorCommandTest.consoleRefusesAnInvalidPortAsUserInput`, for the port |

The findings without a test need a browser, the demo or a staged outage of real servers.
