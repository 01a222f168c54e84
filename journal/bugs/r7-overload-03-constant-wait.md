# r7-overload-03: an engine that waits for a CPU has orders refused below its capacity

State: open.

**Found by** the model that built [the credit](../admission-credit.md#an-engine-that-waits-for-a-cpu), in the simulator.

**Cause.** The leader reports a constant wait as a backlog, which no refusal shortens. The limits end once they prove ineffective, but start again.

**Tests.** `OverloadTest.refusesNothingForAConstantWaitOfTheEngine` is an expected failure, with a wait of 100 ms at half of the capacity. `engineThatWaitsForACpuAtAnyLoadKeepsMostOfItsResults` bounds the refusals.
