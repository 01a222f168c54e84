# A stop misses a price that returns within one batch

State: open. It is fixed except for a stop that has fired and was deferred, and a full queue.

It was a documented limit, and a model tester showed it on real processes. One frame reported 97 and 100. The feed showed the mark 97, and a stop at 99 did not fire.

**Cause.** Triggers run in slices after a batch's inputs, and read only the present price. So the stops beyond a slice's 32 firings or 1,024 trailing moves also missed a price that returned in the next batch.

**Fix.** Under rules version 6, a price that has reached a stop stays in its market's queue until that stop has fired or followed it. Later turning points wait behind it.
Any queued price can fire a stop. Trailing stops follow only the oldest, so they see the prices in their order. A stop that is placed behind a queued price is deferred until that price has gone.

At first such a stop saw only the price at each retry, and missed a second spike. Now the queued prices have numbers, and the stop records the number of the first later one.
That price stays at the head until a slice has indexed the stop, so the stop sees all later prices in their order. Its retries continue meanwhile, so a backlog of other stops cannot keep it from firing at the present price.

Under rules version 7, a withheld stop that a price reaches is deferred with a latched trigger, and fires when the latest time falls back, which starts a round. A slice latches 1,024 for free: at the cost of a firing, 40 of them held back a live stop. Mass-cancelled stops are still skipped,
so they hold back no trailing stop. A halt starts a round, whose retry clears the latch; a halt that ends before that retry does not.

**Rejected.**

- A high and a low for each market lose the order. The prices 96 and 110 would fire a trailing stop of 5% from 100, and 110, 104 and 111 would not.
- Marking each reached stop at the price is unbounded work in one batch.
- A retry that reads the later queued prices misses those that leave the queue before it, because firing the last earlier stop can empty the queue.

**Cost.** 34 fields in each market, and one in each stop. A slice indexes up to 1,024 more stops. A trailing stop that is placed behind a queue moves only once the earlier prices have gone. A stop can fire after its price has returned, also after a halt. While prices are queued, each batch retries the deferred stops.

**What is left.**

- A stop that has fired and was deferred sees only the present price until its retry. No fix was tried.
- A queue of 16 turning points drops its smallest swing, never its high or low. A trailing stop can miss that swing. A stop that waits behind the queue can miss it too, and two more prices for each such drop. No stop sees a price from before its placement.

**No queue of a fixed size is exact.** Take n falls whose highs rise and whose depths shrink. The trailing stop with the k-th high as its activation price, and the k-th depth as its callback, fires at that fall and at no other.
So each fall decides one stop's outcome. A batch can have more falls than any small queue holds, and applying each to its stops at once is unbounded work. An exact rule needs a queue that grows, and that refuses trades or prices when it is full.

**Tests.** `ReturningPriceScenarioTest`. Its first test and `stopThatIsPlacedBetweenTwoSpikesSeesTheSecond` failed before their fixes. Its seeded tests compute each stop's outcome from the prices alone.
So did `withheldStopSeesAPriceThatHasReturned`. `trailingStopSeesTheSmallestOfManySwings` is an expected failure.

**Review.** A model that checked this argument agreed that no small queue is exact for trailing stops. It found no proof that an exact rule must refuse input, and none for plain, withheld or deferred stops.
