# An upgrade changes the build first, and the rules later

## Problem

A handoff changed the build and the rules together, so going back to the earlier build meant a return to its rules. Each release then needed a conversion of its new state into a format that
could not hold it. Five open bugs had that cause: a return forgot the ids of withdrawals, the insurance draws, the cover of a claim and an order's collateral, or any trader could block it.
One withdrawal id was enough to require `--accept-loss`, so nearly every real return would have lost something.

2dc7f208 is the last release with returns.

## Options

| Option | Outcome |
| --- | --- |
| Refuse only the returns that lose state | It keeps all the code, and one withdrawal by any trader blocks every return. This was [the first design](return-to-earlier-rules.md) |
| Let the administrator consent to the loss | It was in 2dc7f208, in about 250 lines. The losses remained |
| The rules never fall | Chosen. A fault in raised rules needs a corrected build |

Stored logs and archives can have a return from rules version 6 or earlier, so `ExchangeState.setRulesVersion` keeps those conversions. State of version 7 and later needs none.
