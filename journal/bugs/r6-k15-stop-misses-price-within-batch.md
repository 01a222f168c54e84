# A stop misses a price that returns within one batch

State: open. It is fixed except for a stop that is placed between two such moves.

It was a documented limit, and a model tester showed it on real processes. One frame reported 97 and 100. The feed showed the mark 97, and a stop at 99 did not fire.

**Cause.** Triggers run in slices after a batch's inputs, and read only the present price. So the stops beyond a slice's 32 firings or 1,024 trailing moves also missed a price that returned in the next batch.

**Fix.** Under rules version 6, a price that has reached a stop stays in its market's queue until that stop has fired or followed it. Later turning points wait behind it.
Any queued price can fire a stop. Trailing stops follow only the oldest, so they see the prices in their order. A stop that is placed behind a queued price is deferred until that price has gone.

**Rejected.**

- A high and a low for each market lose the order. The prices 96 and 110 would fire a trailing stop of 5% from 100, and 110, 104 and 111 would not.
- Marking each reached stop at the price is unbounded work in one batch.
- Deferring withheld stops would delay them after a clock step is undone. They lose the queued price instead, so that they hold back no trailing stop.

**Cost.** 32 fields in each market. A stop can fire after its price has returned, also after a halt. While prices are queued, each batch retries the deferred stops.

**What is left.** A deferred stop sees only the price at its retry. That includes a new stop while an older price beyond its trigger is queued. An exact rule needs the last order id of each queued price, and an index of the waiting stops.
A queue of 16 turning points drops its smallest swing, never its high or low. So only a trailing stop can miss that swing, and only if none of the larger ones fires it.

**Tests.** `ReturningPriceScenarioTest`, whose first test failed before the fix. Its seeded test computes each stop's outcome from the prices alone. `stopThatIsPlacedBetweenTwoSpikesSeesTheSecond` is an expected failure.
So are `withheldStopSeesAPriceThatHasReturned` and `trailingStopSeesTheSmallestOfManySwings`.
