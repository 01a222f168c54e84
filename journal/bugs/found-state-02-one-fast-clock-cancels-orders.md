# found-state-02: After an outage, one clock that is ahead cancels orders under rules version 3

State: fixed.

An independent model tester found it on real processes. The fix of found-core-05 had caused it.

**Symptom.** Two operators returned from an outage, one with a clock 1 h ahead. Under rules version 3 a renewed dead-man switch fired, and a bid
expired 29 minutes early.

**Cause.** The leader logged the later of two disagreeing clocks as the bound `latest`. Only rules version 4 withholds orders for such a bound;
earlier versions cancel them.

**Fix.** The bound is logged only under rules version 4.

**Cost.** Under versions 2 and 3, one slow clock of two still delays expiries, as in the releases. Under version 4, orders with an expiry or a switch
within the error are withheld until a third operator starts or the clock is corrected: two clocks cannot show which is wrong, and the alternative
trades expired orders.

**Test.** `LogClockTest.oneClockThatIsAheadSetsNoBoundUnderEarlierRules`.
