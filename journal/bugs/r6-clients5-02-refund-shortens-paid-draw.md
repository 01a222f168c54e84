# The end of a hedger's claim makes a later, paid draw expire early

State: fixed.

A model tester showed it on real processes, with a cap of 1,000 and a window of 120 s. A solvent hedger drew 500 beside a halted market, and 35 s later the fund paid 500 for a real gap.
The hedger's claim ended, and the paid draw expired after 88 s. A second gap then made the fund pay 1,250 for one market within 90 s.

**Cause.** `InsuranceDraws.refundDraws` and `reduceTotal` emptied the latest bucket first. That held the paid draw, and the hedger's own stayed in an older bucket.

**Fix.** A refund starts at the claim's draw time and goes forwards, by the buckets' times. Every claim now sets that time at its first rise, so the order also holds without a claim market. The state has no new field.

**Cost.** The time is in whole minutes, and a claim can draw in several buckets. So a refund can take another claim's earlier draw and leave its own, which counts longer. That market's winners can then get a haircut earlier.

**Not changed.** Without a claim market, a fall is divided by the present losses, so it can take another claim's draw from a market that this claim did not charge. It now takes none from a bucket before the draw time. No test shows a loss from it.
Two related bugs are open: [another claim's excess](r6-engine2-01-ended-claim-lowers-other-excess.md) and [a longer window](r6-engine2-02-longer-window-refunds-expired-draw.md).

**Tests.** `ProvisionalDeficitScenarioTest.refundKeepsTheExpiryOfALaterPaidDraw` failed before. `refundKeepsTheExpiryOfAnEarlierPaidDraw` rules out a refund from the oldest bucket.
The order for a claim without a claim market has only the differential tests.
