# Sites in a deployment

**Problem.** Operators run in separate data centres, but nothing knew which hosts fail together. A layout could look redundant and still stop with one building.

| Where to record a site | Verdict |
| --- | --- |
| A key of each server's table | Earlier releases refuse unknown keys, and read those files during an upgrade |
| `sites.toml`, by host | Chosen. Two servers of one host cannot disagree, and a host can get its site before it has a server |

The layout has since moved into the [manifest](deployment-manifest.md), still by host. The rule for gateways is a majority, because of the [witness set](witness-set.md).

## Measurements

Five operators as 2+2+1 on one machine, with a load average of 20 to 70 on 32 cores from other work. Each row is one run, with default timeouts. No promise was violated.

| Run | Result |
| --- | --- |
| `sites.toml` shortened, at 4,000/s, 2 ms apart | Gap 132 ms. A client of the lost gateway waited 2.1 s, and one request was refused. The operators rejoined in 3.4 s |
| The audit's `lose_site` three times, 10 ms apart | Gaps of 244, 678 and 359 ms. The next checkpoint was registered after 7.0, 2.0 and 1.0 s, with epochs of 2 s |
| Network namespaces, 1 to 2 ms apart; a survivor restarts 8 s after the loss | Trading resumed by itself 5 s after the start of that process. It used to stop until the site returned |
