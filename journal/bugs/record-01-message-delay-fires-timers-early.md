# record-01: A message delay between operators makes timers run fast

State: fixed.

An independent model tester found it with a proxy that delayed the operators' links by 700 ms for half of the time. Dead-man
switches fired up to 4 s early, and a REST order that was retried after 536 s executed twice.

## Cause

`MedianClock` took a peer's time as of the moment of receipt, so a delay counted as a clock that is behind. Two delayed peers
outvoted the leader's right clock, and the engine counted the move back and the move forward as elapsed time.

## Fix

A sample is now an interval. A link keeps its order, so the peer wrote its status after the last probe that it has answered, and
before the receipt. The leader intersects successive intervals, with 1 ms a second for drift, and keeps its own clock unless the
intervals prove it to be over 250 ms from the median. If they do, it uses their lower bound, which a delay no longer lowers. The
same proof replaces the guess of 20 ms for a status that was in flight during a suspension. This needs no new message, and works
under every rules version. It also removes the early end of the disconnect grace, the early ageing of prices and the false grace
periods that the drift could cause.

Dropping samples with a long round trip was rejected: under a lasting delay, no sample would be left to outvote a wrong clock.

## Cost

A leader's clock can be ahead by 250 ms plus a round trip plus the status interval of 50 ms before it is outvoted. A new leader appends
nothing until it has such a sample from a majority: up to 50 ms after the first connection, and about 100 ms in place of 75 ms after a
step of its own clock. A peer of 864b79d answers no probe, so its samples count as exact, as before.

## Tests

`LogClockTest.messageDelaysDoNotMoveTheTime` and `keepsTheOwnClockIfEveryStatusIsDelayed`.
