# Three calls succeed although they ignore a parameter

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A batch cancel ignored its second list, and a cancel of all orders ignored `side`. A `quantity` in the query replaced another in the body.

**Cause.** These calls did not check their names, and repeats were checked only within the query or the body.

**Fix.** The batch cancel, both cancels of all orders and the countdown refuse an unknown name with -1104. So do the single cancels, `leverage`, `marginType` and `positionMargin`. Two values of a name are -1130 anywhere.

**Cost.** A program that sends an extra parameter with these calls cancels nothing until it drops it.

**Test.** `CallEffectTest.refusesAParameterThatACancelWouldIgnore` and `refusesAParameterThatDiffersBetweenTheQueryAndTheBody`.
