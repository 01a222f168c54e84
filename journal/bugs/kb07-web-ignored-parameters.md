# kb07-web: web calls succeed without doing what they say

State: fixed.

These were documented limits, and an independent model tester showed them on real processes.

**How it showed.** A cancel with one market's `symbol` cancelled an order of another. `v1/leverage` answered 200 and changed nothing.
An amend ignored `stopPrice` and `priceMatch`.

**Cause.** The engine cancels by id alone, and has one leverage for each market.

**Fix.** A cancel, also in a batch or of an algo order, checks the order's market first: from the key's latest 1,024 placements at this gateway, and
otherwise by a read. `v1/leverage` accepts only the leverage in force. An amend refuses those terms. One case of the cancel
remains: kb07-cancel-symbol.

**Cost.** A cancel of an order that is not among those placements takes one more round trip. A program
that sets a lower leverage at its start gets error -4028.

**Test.** `CallEffectTest`.
