# new-record-04: a follower with a stalled disk stays the chosen successor

State: fixed.

An independent model tester stalled the disk of the best connected of five operators, changed the leader, and cut the new one off
from the gateways. It never handed over: it chose the stalled follower each time, and then dropped that choice as no voter.

The leader now chooses only among the voters whose disks take its entries. The fix has no cost.
`PartialFailureTest.leaderWithoutGatewaysPassesOverFollowersWithStalledDisks` shows it.
