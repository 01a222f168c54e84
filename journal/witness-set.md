# Changing the witness set through the log

**Problem.** A recovery needs every operator or every gateway. A lost site takes one of each, so one more restart stopped trading
until the site returned, although three of five operators and two gateways were up.

## Options

| Option | Verdict |
| --- | --- |
| End the wait after a timeout | It [lost acknowledged orders](bugs/kb02-old-disk-trusted-after-timeout.md) |
| Read the set from the recovering operator's log | A rolled-back log has an exclusion and lacks the readmission |
| Sync every release on a majority of the gateways | A further round trip between sites for every order |
| Keep the set only on the gateways | A new leader would need half of them before its first release |
| Log the set, and trust the newest record on any gateway | It works with two gateways. But one wiped disk can hide a readmission, and after the last witness fails, the other gateway cannot serve |
| Log the set, and require the records of a majority of the gateways | Chosen. A missing record only makes recovery wait. It needs three gateways |

[Recovery](../docs/recovery.md#excluded-gateways) describes the protocol. Its invariant: if a majority's records name a gateway, one of
them has an entry at or after all that the gateway has released. The gateways that confirm a readmission intersect every majority, and only a later
record replaces theirs. Operators enforce an exclusion, so it also holds for a gateway of an earlier release. Such a gateway stores no record.

Two other paths had to respect an exclusion, and were found by reading. An excluded gateway must not count as the witness of an epoch end, and a standby
cluster's report of a witness does not say which gateway that was.

The [commands that add and remove gateways](deployment-manifest.md#changing-the-witnesses) use the same entry.

## The model

The [release rule's search](release-rule.md#the-model) got two further gateways, entries that exclude or readmit the first, and notices with any delay.
It has 3 operators, 3 entries and 2 elections, starts with a committed exclusion, and has one outage, in which the old leader can keep running.
A recovery asks the two gateways in a fixed order. Shards, generations and rollbacks of gateways are not modelled.

| Case | Result | Million states |
| --- | --- | --- |
| One rollback; the excluded gateway can lose its unsynced state | Pass | 13.8 |
| Two rollbacks; it keeps that state, and recovery relies on gateways | Pass | 86.4 |
| Readmission without a confirmation | Loss | |
| The other gateways do not adopt the recovery's term | Loss | |
| The record's entry is not part of the vote floor | Loss | |
| One record is enough | Loss | |
| Operators serve an excluded gateway | Loss | |

Searches from an empty log with any number of outages were stopped at 60 million states, without a violation.

## Rollbacks of gateways

`RecoveryModel` is a second search, which `RecoveryModelTest` runs. It replaces elections by one committed log with one change of leader. It has three gateways, of which one is excluded and readmitted at any time.
Any gateway can lose its disk at any time, and the deposed leader's notice has any delay. Each state ends in a recovery in which any gateways have any older disk, and the longest answering log has any length.

| Case | Result |
| --- | --- |
| The rules as built, with 3 entries (0.4 million states) and with 4 (3.8 million, `-DmaxLogLength=4`) | An entry is lost only if its gateway has an old disk, or if that gateway is missing, another has an old disk, and no answering log has the readmission |
| The evidence in those losses | The same evidence occurs in a history without any rollback, so no rule can detect the loss and still recover by itself. Not compared: further old disks beside that of the releasing gateway |
| No disk is old | No log delays a recovery |
| The logs are not asked | A loss beyond that limit |
| An empty disk is a witness after any frame | A loss beyond that limit |
| A deposed leader's record is stored | A loss beyond that limit |

The model is written from the protocol, and shares no code with the product. It has no shards, generations, changes of members, or more than three gateways.

## Cost

- While an excluded gateway is the only one of three that runs, orders are refused. It used to serve. The other two may still hold records that name it.
- A restart in the 5 s before the exclusion still waits for the site, or for `declare-lost`.
- With three gateways or more, each syncs one record in each term. The order path gains one comparison of two sets for each entry.

## Why an excluded gateway cannot serve alone

Gateway G is excluded, A and B hold records that name it, and both are down. Take two histories that end with one operator and G missing, and with A and B back.

1. G never served again. The other operators restart with their disks.
2. G served, and the other operators restart with images from before that.

Every running server has the same disk in both. The exclusion exists so that the first recovers, so the second would recover too, and lose what G acknowledged. Only a write to A or B
can tell them apart. Two weaker rules were considered:

| Rule | Verdict |
| --- | --- |
| G releases only entries that every operator has synced | It loses them if all answering operators are put back, which G exposes today. It also serves nothing after a site loss, the usual cause |
| Recovery needs the exclusion on an operator's disk too | An old image has the exclusion as well |

So it stays refused. The way out is `cluster move-node` for A and B: one replacement with an empty disk readmits G.

## Independent test

A model tester ran three sites on real processes at 300 messages a second, and compared each acknowledgment with the final state. It tried gateways of b9a7f895,
slow rolling restarts, two silent gateways in turn, and handoffs with an excluded gateway to rules 5, 4 and 5. Nothing was lost.

| Find | Fix | Test in `WitnessSetTest` |
| --- | --- | --- |
| Among gateways of b9a7f895, one that paused or restarted for over 5 s stayed excluded until another was upgraded | An exclusion needs a remaining majority that has stored the leader's record | `gatewayServesAgainIfTheOthersStoreNoRecord` |
| If all gateways failed within 5 s, the first was excluded, and could not serve alone | That majority must also answer at that moment | `gatewayThatFailedFirstServesAloneAfterAnOutageOfAll` |
| An excluded gateway refused orders with `OVERLOADED`, which moves no session | `NO_MAJORITY` | `excludedGatewayRefusesOrdersWithNoMajority` |

After the fixes, 150 simulator seeds with a lost disk during a readmission passed, and 150 with faulty handoffs and a silent gateway. They had 3 to 5 gateways.
The first cost above stays: to serve there is the model's readmission without a confirmation.
