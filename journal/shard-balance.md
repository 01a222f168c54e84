# Spreading busy sessions over shards

## Problem
Connections were spread by count, but one maker sends 14% of all messages. The hottest of eight shards carried 20 to 26%,
and saturated first in a burst.

## Options
| Option | Verdict |
| --- | --- |
| Choose the least loaded shard at login | Not built. A session's rate is unknown then |
| Move connections between one gateway's shards | Not built. Most of the imbalance is between gateways, and results are routed by the shard of the login |
| Ask the client to log in elsewhere | Chosen. It reuses the move of a drain, which loses nothing |

Operators report the cluster's rate and its active shards every second. A shard above 1.15 times the mean for two seconds
asks the largest sessions that fit in its excess to move. They land on an arbitrary shard, which may ask again. A client
that ignores the notice stays where it is.

## Measurement
[The ladder](market-data-tier.md#measurements) does not establish a gain: p99 at 1,000,000/s was 14 and 12 ms without the
change, and 11 and 17 ms with it, under very different steal. A prototype that knew the rates went from 15.2 to 11.5 ms.
The moves resent 300 to 2,200 of 25 million requests in a run, against under 40 without them.
