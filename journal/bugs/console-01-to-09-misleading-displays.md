# console-01-to-09: The console and the demo mislead or fail after faults

State: fixed.

**Found by** an independent model tester, in Chromium against real servers.

| Number | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 1, 2 | The trade list lacks the trades after an outage, or keeps one that a restore discarded | The list outlived its subscription | It starts again with each subscription and each gap | `console.test.js`: "starts the list of trades again" |
| 3 | The demo exits when its last market is halted | `ProbeOrder` threw unless its order opened | The probe skips a market that is closed to orders | `demo.test.js` |
| 4 | A market that never had a price rejects orders while trading is said to run | Only the mode was read | An alarm names the market; trading is restricted if no open market has a price | `ExchangeStatusTest.reportsAMarketWithoutAMarkPrice` |
| 5 | A finished upgrade returns to `HANDED_OFF`, and to `LOADING` when all operators are down | The stage came only from the operators that answer | A retired source means `COMPLETE`; the new stage `UNKNOWN` | `UpgradeStatusTest.isCompleteOnceTheOldClusterIsRetired`, `doesNotReturnToLoadingWhenNoOperatorAnswers` |
| 6 | After a switch of markets the trade list is empty | A market is subscribed only once a page shows it | The heading names the list's start | `console.test.js`: "says where the list of trades starts" |
| 7, 8 | The page or the console mixes two exchanges | Both kept what they had loaded | The server follows the directory's exchange id, and the page reloads when it changes | `console.test.js`: "shows only the new exchange" |
| 9 | The load stays fresh without gateways | Its age was that of the attempt | It is that of the last answer | `console.test.js`: "marks the load as stale" |
| 9 | An abort without a leader shows no reason | Only the leader's report was read | Any old operator's reason for that announcement counts | `UpgradeStatusTest.namesTheReasonOfAnAbortWhileTheOldClusterHasNoLeader` |
| 9 | An election blames the network | Any lack of a leader did | Only once an operator reports that it is disconnected | `ExchangeStatusTest.blamesTheNetworkOnlyOnceAnOperatorIsDisconnected` |
| 9 | `--port 70000` prints a stack trace | Only `IOException` was caught | It is an error message | `AdministratorCommandTest.consoleRefusesAnInvalidPortAsUserInput` |

An independent model tester found that the first heading still named the start after the list had dropped its oldest trades, and that a post-only market without
a price had no alarm. `demo.test.js` and the test of finding 4 cover both.

**Cost.** `upgrade status` has one more stage. The console reads `lucerna.toml` for each request, and loses its last trades at a reconnection.
