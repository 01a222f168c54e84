# kb09: Two seconds of wrong clocks fire dead-man switches and remove good-till-date orders

State: fixed.

It was a known cost of the
[design for clock steps](../administration.md#wrong-clocks): for its first seconds, a forward step of most clocks is the same input as a
suspension of the machines, so the engine cancelled what a suspension would have cancelled.

## Fix

Under rules version 4, the engine withholds such orders and decides when the step ends.

- A taker passes a good-till-date order that has expired only by the step, and does not remove it.
- A dead-man or disconnect timer that is due only by the step suspends its orders, and runs on as if the step were wrong. A suspended order cannot trade.
- The search for due triggers and a liquidation pass withheld orders too. Waiting at the head of their queues was rejected, because it would
  hold back the stop orders and liquidations of other accounts for up to 10 minutes.
- If the step is undone, the orders trade again and each timer has its true deadline. If it is confirmed, exactly the orders that preceded
  the deadline are cancelled, even if the switch was refreshed since.
- A backward move of the clocks by less than 5 s no longer counts as elapsed time.

Two simpler rules were rejected. If a refresh lifts the suspension, quotes from before a real suspension of the machines trade after their
deadline. If a refresh fires the timer, every active market maker still loses its orders.

## What no rule can change

A step that lasts until it is confirmed is the same input as a suspension of the machines: most clocks show the later time from then on. Its
expired orders are cancelled, with an event, because the alternative lets them trade after their expiry. A step that changes by over a quarter
without being undone counts as confirmed too.

## Cost

Until the step ends, which takes 5 s to 10 minutes after a real suspension, the feed shows the withheld orders and they hold their margin.
An order that would rest across one stops with `MATCH_LIMIT`. With 100,000 timers, the batch that suspended them took 134, 70 and 51 ms, and the one
that undid the step 132, 46 and 35 ms, on a loaded machine. During a step, each price report reads the withheld orders whose trigger is
reached, and a withheld stop order misses a move that ends before the step does. The snapshot has one more byte for each position and session. Earlier rules keep the bug.

## Tests

`UnconfirmedStepScenarioTest` and `ClockDifferentialTest`.
