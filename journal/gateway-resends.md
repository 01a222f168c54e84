# How a gateway knows what to resend

## Problem
A shard must resend unanswered inputs in order after any leader or cluster change, without allocating per message or
scanning its connections. Some inputs (`DisconnectInput`, `ShardLostInput`) have no output, so nothing says that they
were logged. A leader also drops inputs while a handoff is sealed.

## Options
These were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| A queue per connection | 40,000 buffers sized for the worst window, and a scan of all of them at a failover |
| Resend on a timer | Under overload every timeout multiplies the load |
| An acknowledgment output for each disconnect | It adds to the output hash and the engine, and does not detect dropped requests |
| **One ring per shard, and a barrier** | |

The ring holds inputs in forwarding order, so a resend is one sequential copy, and the timeouts for "unknown" are one
cursor. Each connection chains its entries. The ring restarts at offset 0 whenever it empties, so at normal load it
uses only a few cache lines of its 32 MiB.

The barrier is an ordinary linearizable query. Its reply follows the outputs of all earlier inputs, so it confirms
inputs without outputs, proves a loss before anything is resent, and carries the position that shows whether a new
leader has what the gateway released.

## Holes found while designing and reviewing
- A resent `ShardLostInput` would end sessions that logged in after its first copy. It is a fence: nothing follows it
  until a barrier confirms it.
- Results from a new leader can start in the middle of what is unanswered. The shard forwards only the next expected
  one, because the resend repeats the rest.
- `SessionEndedOutput` is not repeated, so a revoked key could keep its private stream after a failover. Each session's
  login is now repeated after a leader change, 1,000 a second.
- The first version witnessed only results. A feed event from a follower could then be lost to a rolled-back disk
  unnoticed, so feed records and read replies name their verified entry too.
- A gateway that was itself paused saw the leader as silent and refused requests. Its own stalls no longer count.
