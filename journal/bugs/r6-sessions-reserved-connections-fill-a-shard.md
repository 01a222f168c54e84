# 1,024 owners with 32 connections each fill a shard

State: open. The reported case is fixed.

**Found by** a model, by calculation.

**How it shows.** At the default `max_connections`, a further owner's first login then gets `UNAVAILABLE` at that shard. Anyone with money can be that many owners.

**Cause.** A login never replaces a connection of another owner that has at most 32.

**Design considered, and not built.** Without that reserve, the clients of a lost gateway would close ordinary traders' connections at a full one, which can cancel their orders, instead of trying the next gateway.

**Fix.** The reserve is two connections, one for trading and one for market data. Beyond it, a login replaces a connection of the owner that has the most, if possible one without cancel-on-disconnect.

**Cost.** That is the design above, for owners with three connections or more at one full shard. 16,384 owners still fill a shard, and further logins go to another gateway.

**Test.** `FullShardTest.ownersWithManyConnectionsLeaveRoomForAnother` and `ownersWithTwoConnectionsKeepThem`.
`ownersWithTwoConnectionsLeaveRoomForAnother` and `anOwnerWithThreeConnectionsKeepsThem` are expected failures for the two costs.
