# After a longer insurance window is set, an ended claim erases a paid draw

State: open.

A model tester suspected it from the code, and a scenario test shows it in both engines. It has not been run on real processes.
A solvent hedger draws 500 beside a market that stays halted for 27 hours. The fund then pays 400 for a real gap, and the operator raises the window from 24 to 48 hours.
When the hedger's claim ends, the market's draws fall from 400 to 0. So it can draw that much beyond its cap. No money is created.

**Cause.** `InsuranceFund.getRefundableDraw` compares the claim draw's age with the present window. A later rise has emptied the expired bucket, so the refund takes another claim's draw.
It takes a claim that outlasts the old window, and a raise of the window while that claim is open.

**Why it is open.** The state does not say whether a bucket has been emptied since a claim drew, and `SetInsuranceCap` cannot visit every claim in bounded work.
A fix needs a new field, such as the latest time of an emptied bucket. It was not attempted.

**Test.** `ProvisionalDeficitScenarioTest.longerWindowRefundsNoExpiredDraw` is an expected failure.
