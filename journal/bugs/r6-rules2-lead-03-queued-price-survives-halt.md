# A queued price fires stops after a halt

State: fixed. It was never released.

A model tester suspected it by reading, and a scenario test showed it. A spike reached 100 stops, and the market was halted after 22 had fired. The other 78 fired at the reopening, at the recovered price.

**Cause.** A market's queue of past prices outlasted a halt, although the administrator may halt for a wrong price.

**Fix.** A halt empties the queues. Other modes and a lost index keep them, since nobody has doubted the price that reached those stops.

**Cost.** A stop that a valid spike has reached misses it, if a halt comes first and the price has returned.

**Test.** `ReturningPriceScenarioTest.queuedPriceFiresNoStopAfterAHalt`.
