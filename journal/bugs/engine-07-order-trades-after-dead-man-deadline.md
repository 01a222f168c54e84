# engine-07: After an outage, an order trades long after the deadline of its dead-man switch

State: fixed.

An independent model tester found it with 12,000 timers that all fell due during an outage. An order traded 17.5 s after its deadline.

A batch fired at most 32 timers and then executed its inputs, so the orders of the other timers stayed executable. The same backlog
let a late login or refresh disarm a timer that was due, and let a late timer cancel orders that were placed after its deadline.

Under rules version 4, a batch fires every due timer before its inputs. Firing only marks the orders as voided, and their removal is
still spread over batches.

Checking each maker's timers during matching would have kept the limit. It was rejected because a disconnect timer belongs to a
session and not to an account, and because each command and query would need the same check.

The cost is that a batch's work grows with the number of due timers. A batch that fired 100,000 timers, each with one order, took
123, 40 and 41 ms in three rounds on a loaded machine. A timer for all markets takes a step for each market. Earlier rules keep the bug.

The test is `TimerScenarioTest`. `LimitsTest` still checks the slices, now under rules version 3.
