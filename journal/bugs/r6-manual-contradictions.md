# The manual contradicted itself in 16 places

State: fixed.

**Found by** a model, by reading.

| Subject | What the product does | Change |
| --- | --- | --- |
| Deferred stops | As trading-rules.md says | positions.md names the conditions |
| Fee tiers | It also clamps from below | firms.md says so |
| Feed gaps | A long `ACCOUNT` replay got a `GAP` | A [bug](kb23-long-replay.md) |
| Refusals in a stall | A stall causes none for overload | gateway.md says so. The other refusals are known issues |
| P9 on busy CPUs | The pause can exceed 1 s | A [bug](r6-k36-handoff-aborts-on-busy-cpus.md); the promise stays |
| Claims after `registry --accept-loss` | The wallet loses the payment too, so it is paid once | settlement.md says so |
| Secrets | The administrator and the gateways derive them | firms.md says so |
| Balance proofs | Gateways get them | settlement.md says so |
| Transfers | They ignore paused withdrawals | firms.md says so |
| A leaked key of an owner key's account | Only that owner revokes it | The runbook has the command |
| Order ids | A rejected mass quote uses them up | trading-rules.md and testing.md say so |
| Negative `expiresAtMs` | It is a request time | The rule for sessions is corrected |
| Token costs | A mass quote costs one more from 7 levels | start-market-maker.md is corrected |
| Timers | The clocks' error counts after a restart of all operators | The changelog's line is corrected |
| The upgrade's target gap | 25 ms | scale.md is corrected, and `upgrade.toml` now checks 25 ms instead of 50 |
| A frozen gateway | The search starts after 0.5 s, and the connection closes after 2 s | clients.md says so |

**Cost.** None. **Test.** None: only text and one bound changed.
