# A clock step that is undone removes one funding

State: fixed.

A model tester showed it on real processes. All operators' clocks were one interval ahead for 1.6 s around a funding time. The next interval had no funding.

**Cause.** Funding is due by the earliest time, but the next one was scheduled after the latest time, which includes the step.

**Fix.** Under rules version 6 the funding after a due one follows the earliest time.

**Cost.** If the step is confirmed, one more funding can follow at once. A step of about 5 s or more still starts a grace period, which takes no premium samples.

**Test.** `ClockScenarioTest.clockStepThatIsUndoneRemovesAFundingOnlyUnderRulesVersion5`.
