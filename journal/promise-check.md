# An independent check of every promise

A model that wrote none of the product did this check, so its judgments are model-labelled. It lost no acknowledged order or balance, and got no wrong answer.
It found one fault in the upgrade steps. The host was too busy to judge the limits of time.

## Method

Python clients, written from the manual and outside this repository, record all that they send and receive while servers fail. The checker shares no code with the project.
The servers are unmodified processes in a network namespace, with 3 s epochs, three gateways, three registry replicas and 3 to 5 operators, also in three sites as 2+2+1. Disk and clock faults use the audit's `interposer.c`.
About 70 accounts send some 1,200 requests a second. In *minority* mode one fault runs at a time; in *overlap* mode two do, and they also hit majorities.

The faults are kills, pauses, power losses, partitions, packet loss, empty, old, slow, stalled and full disks, clock steps, the silent loss of a site with or without its disks,
a rollback of all registry replicas, moves of servers and of the leader, and upgrades. Those include b9a7f895 with rules 4 to 5, aborts, returns to rules 4 and faults at the handoff.

## Promises

The counts are of the 11 runs that ended with a report, on c6eeea76, 39697c21 and cf74ca9e: 3.3 million requests, 780,000 trades, 378 faults with 37 losses of a site, and 20 completed and 10 aborted upgrades.

| Promise | What the recording must show | Checked |
| --- | --- | --- |
| P1, P10 | No result without a majority. Each request has one final outcome, and a refused one no effect | 283 requests without a majority; all outcomes |
| P2 | Each result has exactly its events, in order. Each order id belongs to one result. Resends and web retries get the first result | 1.8 million results |
| P3 | All subscribers get the same bytes, with no unmarked gap, and feeds yield the books | 28 million events |
| P4, history | Binary, REST and archive reads show all that was acknowledged. Ledgers, candles and tickers equal the events | 185,000 binary reads |
| P5, P6 | No checkpoint changes, and a majority of its epoch's cluster signed it | 951 checkpoints |
| P7 | Roots equal the acknowledged withdrawals, and each wallet is paid once | 30,000 claims |
| P8, P9, sites | No pause over 1 s and no refusal with a majority. A lost site costs under 300 ms, settlement goes on, and it rejoins in 60 s | See below |
| P11 | Money and positions are conserved, and the vault matches | Each run |
| P12 | If the only holder of acknowledged orders returns with an old or empty disk, nothing is acknowledged | 6 times |
| Mass quotes | The quotes equal the last accepted ladder, and a rejection changes none | 76,000 ladders |
| Protection | It fires at the exact fill, no quote trades afterwards, and the freeze outlasts faults | 2,900 firings |
| Cancel scopes | Mass cancels and both timers cancel exactly the orders in their scope | 4,500 spared orders |
| Sub-accounts | A client id moves cash once, from two sessions at once and over REST. A revoked key cannot log in | 14,000 transfers |
| Kill switch | From its log position, each order gets the level's rejection, open orders end, and nothing fills | 47,000 rejections |
| Fee tiers | Each fee and rebate has the rate in force, and the fee account their sum | 81,000 fills at a tier's rate |
| Margin | Isolated cash changes only by its own events, orders have the margin of their leverage, and each pool is liquidated by itself | 163,000 fills |
| Stops | Tied stops end with their position. A trailing stop keeps its extreme, and fires at its callback | 9,800 and 3,100 stops |
| Owner keys | Signed requests execute once; unsigned, altered and replayed ones never | 11,000 and 2,200 |
| Balance proofs | Each leads to the signed digest, and has the equity that the events give | 16,700 and 9,000 |

Each of 65 new checks failed when a recording was altered for it.

## Finds

**The upgrade from b9a7f895 could stop settlement.** The mirror and `registry-1` both have the subject `registry-0-1`. Once the registry's host installs a bundle with the new replicas, as it must
for a gateway or a new operator there, the earlier registry rejects its mirror at the next handshake. Deposits, claims and the upgrade then wait; trading goes on. Three orders of the steps were run:

| Order | Result |
| --- | --- |
| Replace the mirror before the handoff | It works, but earlier operators keep no copy of the new registry's journal |
| Replace it after the handoff | Running servers never ask the new replicas, because they read their number at the start |
| The same, and then restart each server | It works. The changelog now says so for a shared host. No test in the repository covers it |

These outcomes failed a check at first, and are what the manual describes. The check or the fault now allows for each.

- A site lost its disks, and a second lost power before the first had caught up. Orders were refused until `declare-lost`, and nothing was lost.
- One archive was down for 14 s, and the other lost its disk 2 s later. Those 14 s of history are gone, with an alarm and a marked gap. Orders and balances were whole.
- While all clocks were a day behind, good-till-date orders that might have expired stayed in the book. After a price gap, about 60 sells a second ended with `MATCH_LIMIT`, and buy stops found no liquidity for 17 s.
- Stops waited up to 6 s for a market without prices, after a forward step of the clocks and after a handoff to rules 5 within a grace period.
- A ticker that met an archive's hole starts after it, also once the hole is filled.
- A subscriber that was disconnected from before a new cluster's start until after the handoff got a marked gap.
- A resend after a return to rules 4 has no `reason`.
- An operator that reaches only the registry for 10 s raises the critical alarm of an unreached checkpoint.

The other first failures were the harness's own. Among them were 2 of 4 operators taken for a minority, the status of an unknown web outcome, an owner's deposit before the first checkpoint, and 1 ms of rounding in a timer.

## Time

The host's load was 110 to 380 on 32 cores, and the servers ran without warm-up or the optimizing compiler. No upgrade paused for 1 s by itself. The 11 site losses of one minority run had gaps of 0.10 to 0.32 s, one of them over the limit,
and rejoined within 33 s. Six runs had answers of up to 2.4 s in the first seconds of load. Eight pauses with a majority lasted 1.1 to 2.6 s: six in one run at a load of about 300, and two while an operator that had just started caught up.

Two later runs with sites, on 18160f7c at a load of 40 to 140, passed every check at the first attempt. The seven site losses of the minority run had gaps of at most 0.15 s, and rejoined within 19 s.

## Not covered

Large states and high rates; delays between sites; separate hosts; the Java SDK and the command line; adding and removing gateways; adopting a state; a restore that loses orders; confirmed clock steps; rotated secrets;
short protection windows, position limits and the insurance cap; Ed25519 web calls; and the exact amounts of haircuts. A balance proof's equity is not compared within a second of funding.
