# r7-overload-02: the first second of an overload has a latency of several hundred ms

State: open.

**Found by** the model that built [the credit](../admission-credit.md), in the simulator.

**Cause.** The limit starts after three intervals of growth, so that a stall refuses nothing. The requests admitted until then must execute. Only a queue in the gateway could refuse them afterwards.

**Test.** `OverloadTest.backlogIsShortInTheFirstSecondOfAnOverload` is an expected failure. It offers three times the capacity, and allows 100 ms.
