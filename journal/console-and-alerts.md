# Console and alerts

## Problem

Both were right only while everything was healthy. The console read all servers and then the registry inside each page
request, so a frozen registry kept a dead leader green for 15 s, and a frozen console stayed green. The page derived
upgrade stages itself, from each operator's *latest* handoff, which belongs to another cluster once a second upgrade
starts. The alert expressions compared series that a dead server does not have.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where status is derived | `ExchangeStatus`, without I/O, for the command and the console | In the page: a second copy of `UpgradeStatus`, which was wrong |
| Reading sources | A thread for each of four sources; a request returns the last values | Shorter timeouts in the request: the slowest source still delays all |
| Staleness | The server's age plus the time since the page *sent* its request, both monotonic | Timestamps, which need equal clocks; fetch errors, which a frozen server does not cause |
| No leader visible, but a gateway is ready | `UNKNOWN` | `STOPPED`, which is false when only the console's host is cut off |
| Scrape targets | A file that each change of the servers rewrites | HTTP discovery from the console, which would make alerts depend on it |
| The active cluster in rules | The gateways' highest generation in the last hour | A new operator gauge: absent in the release, and when the cluster is down |
| Divergence | `max_over_time(...) > 0` | `increase()`, which misses a count that is 1 at the first scrape |

The alternatives were rejected by reasoning, not measured.

## What the tests found

- After an abort the stage stayed `AWAITING_GATEWAYS` for the whole 120 s wait. Gateways dropped an aborted cluster,
  while a second announcement requires that it reaches them. They now keep a cluster that has a file.
- A cluster whose three operators had all diverged was ready for an announcement again after one epoch without a fill.
  It now stays `DIVERGED` once a majority has diverged.
- Wrong guess: an operator with an empty disk and no leader stays loading. It fetches a snapshot from any peer, so the
  test stops all its peers.
- conda-forge's `prometheus` has no `promtool`. CI unpacks Debian's package, which starts no service.
