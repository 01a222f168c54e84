# Linking only with the previous release

## The problem

Each release promised a live upgrade from every earlier one. After five releases 97 files mentioned an earlier release or earlier rules, and the web API had two or three paths for
each amend, cancel, cancel-all, transfer and listen key. Four open bugs existed only in those combinations, and could not be fixed, because a released build cannot change.

## Options

| Option | Estimated saving | Why or why not |
| --- | --- | --- |
| Keep every link | None | Each redesign would carry them, and test them against four old builds |
| Link only with 2dc7f208, and keep every decoder and old rule | 1,500 lines | Chosen. An older exchange upgrades in steps, or with downtime |
| Also move rules 2 to 5 out of the engine, into jars of 2dc7f208 | 2,000 more, less an adapter of 500 | The product would need git history to build, or a frozen copy of 29,000 lines |

2dc7f208 is the last release with the links. The last commit with them is 3e516f7a. The deletion, d12335b5, saved 1,102 lines of the product.

## What went

- **Web API.** The listen keys and rate limits that were kept in the connection numbers of two login slots; the read before each amend and cancel under rules 3, with the cache of
  placed orders that avoided it; the cancel-all without a call id; the plain derived transfer id. One check, `RulesCheck`, refuses keyed calls below rules version 6.
- **Registry.** The deposit receipts for operators of b9a7f895, the counting of operators of 0.1.0 that store no receipt, the guesses about operators that state no history id, and the
  question whether the other replicas can apply a snapshot. Its client no longer takes a missing route for an empty answer.
- **Operator, SDK and launcher.** The tests for fields that old peers omit, and the handling of the registry's mirror.

A too old peer is recognized by the schema version of the first message that 2dc7f208 changed: `ShardHello`, `PeerStatus` and `LoginReply`. The registry recognizes an operator that
states no history id, which those of 9953d830 do.

## What stayed, against the estimate

An exchange that starts cold on rules 2 to 5 must log and execute entries until its rules are raised. So the leader still encodes its clock in the form of each rules version, and a gateway
still omits the inputs that those rules lack. Serving the web API meanwhile would have kept most of the deleted code for a state that lasts minutes.

The slot for the rate limit looked like a part of the old rules, and was not: under rules 6 the web API also logged in there to learn of a raised limit. The key's own session now logs in again for that.
