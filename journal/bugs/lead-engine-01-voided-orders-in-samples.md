# lead-engine-01: mass-cancelled orders move the mark and the funding rate

State: fixed.

An independent model tester read it in the code, and a scenario test confirmed it: 200 cancelled bids 1% above the index moved the mark by 0.06%
and the hourly funding rate from 0.00125% to 0.119%.

**Cause.** The samples read the book's levels, which hold voided, expired and suspended orders until their removal. Those cannot trade, so they steered
both at no risk.

**Fix.** Under rules version 4 both samples read only orders that can trade. Taking no sample during a mass cancel was rejected, because a trader could then
freeze a basis that it had steered.

**Cost.** A premium sample reads each order that is better than the index, up to the impact notional, instead of each level; not measured.

**Test.** `SampleScenarioTest`.
