# The trading page

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Chart | uPlot, 50 kB, as a WebJar, with a 12-line hook for candles | Lightweight Charts could not be resolved through Maven here, and the product must build without npm. ECharts has candles, but is 1 MB, which the gateway would encrypt on the thread that carries orders |
| Key | Generated exportable, saved as a file, and then stored non-extractable | Non-extractable from the start. Clearing the browser's data would then lose the account's money, because an owner key cannot be replaced |
| Unknown outcomes | Each request is in `localStorage` before it is sent, and a Web Lock names the page that repeats it | Keeping it in memory. A reload during an outage would invite a second order with a new id |
| Refusals | Shown, and not repeated unless an earlier attempt is unknown | Repeating them. A market order could execute minutes later |
| A gateway's death | The page moves to the gateways of the manifest, with CORS for any origin | Only a load balancer. The demo and small deployments have none. No call uses a cookie, so another origin gains nothing |
| Account data | REST reads, prompted by the user stream and every 3 s | Applying events in the page, which would repeat the engine's margin rules |

## Failures

- In the demo, the first deposit was refused for 40 s, until the first checkpoint, with a message about account ids. The page now waits for it and says why.
- The chart's legend made the page 541 px wide on a 360 px screen. The test asserts the width.

From Chromium, on the demo at a load average of about 100, the medians of 21 calls were 24 ms for `klines`, 32 ms for `markPriceKlines`, and 11 to 16 ms for
`fundingInfo`, `insuranceBalance` and `gateways`. That history had only two minutes of candles.

## Independent test (model-labelled)

Two faults are fixed, each with a scenario that failed before. The pending request of a closed tab waited for a reload of another. Without the registry, a reloaded page
could neither withdraw nor revoke a key, and a pending deposit blocked both. A clock that is an hour ahead and bad amounts were handled correctly.
A tab now also reloads when another removes the key, which has no scenario.

## Requests of a closed page

A model tester doubled an order: its gateway froze, the page was reloaded, the user placed the order again at another gateway's address, and then reopened the first within 60 s.
Each address has its own `localStorage`, so the second page could not show the stored request, and the first sent it unasked.

| Option | Result |
| --- | --- |
| Resume only in the same tab, by `sessionStorage` | Rejected. It survives a visit to the other address in that tab |
| Always ask | Safe, but asks about requests that have executed, and offers Discard for them |
| **Ask, and meanwhile look the outcome up** | Chosen. An order is read by its client order id. The repeat of an owner's request cannot execute once its nonce has expired, so it is a lookup too, and Discard waits for its answer |

The guard against double clicks dropped every click within 30 px and 700 ms, which included the next row's Cancel. It now drops those inside the first button's area.
That alone would cancel the wrong order, because the first row is gone after about 100 ms and the third moves under the pointer. So a table keeps its rows for 700 ms after a click.
