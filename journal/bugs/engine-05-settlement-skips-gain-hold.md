# engine-05: A final funding and a settlement leave a deficit that nobody pays

State: fixed.

An independent model tester found it on real processes. `SettleFunding` bankrupted an account in a halted market, and `SettleMarket` at the
mark closed all positions. No hold had begun, so no gain was found, and the vault was 4,000 short.

## Cause

Small moves began no hold, on the assumption that every account has its maintenance margin. That is false in a market that is not live,
after a rise of the margin rate, and in the grace period.

## Fix

Under rules version 4 a hold begins before every event after which the assumption may be false: `SettleFunding`, `SettleMarket`,
`SetMarket`, the opening of a market and a fresh index, whether or not the mark moves, and a visit that spares an account in the grace period.

Two limits make the assumption hold for the remaining small moves. The move since the start of the present scan is tested outside a hold
too: without that, an account could lose three fifths of its initial margin between two visits, and it keeps only half. And the threshold is at
most 4% of the mark, because two moves of 20% exceed a short's maintenance margin at a rate of 100%.

## Cost

Each of these events holds later gains, the fund and the fees for one or two scans. A spared account holds them until the grace period ends.

## Tests

`GainHoldScenarioTest.finalFundingIsCutFromItsReceiver` failed before the fix, in both orders of the commands. The tests of a move directly
after a reopening, a rise of the margin rate and a grace period cover the other events; version 3 passes those through the earlier drift that
[engine-02](engine-02-haircut-without-gain.md) removed. `CollusionTest.deficitsArePaidFromGainsThroughAdministrationCommands` failed before
the fix, and passed 3,000 seeds after it.
