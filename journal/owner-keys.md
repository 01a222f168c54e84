# Accounts with an owner key

The administrator issued every key, and every secret derived from a master secret, so a gateway could withdraw for any account.
[The manual](../docs/owner-keys.md) describes the result. Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who assigns the account id | The registry, from a reserved range, because wallets and withdrawal leaves are keyed by that id | The engine: each checkpoint would have to commit to the owner keys, and a wallet would have no id before its first deposit |
| The owner key's id | That of its account, so a deposit that is credited again after a restore gives the same id | The next key id, whose secret a trader of the lost history may hold |
| Replay protection | One rising nonce, which is also the time and so the expiry, with the last result: 64 bytes with the key | A set of recent nonces, which allows any order and costs up to 100 values for each owner |
| A rejected request | Uses up its nonce | Otherwise a gateway could repeat it once the account has the money |
| What is signed | A line of text, which a browser builds without a codec | The command's bytes, part of which the gateway sets. Binance's query string, which names neither the exchange nor the call |
| Binary login | The key proves itself once and gets the derived secret, which needs one read and no log entry | A signed login that the engine checks: any caller could then write log entries with a key of their own making |
| Web calls | The `apiKey` carries the public key and the gateway's tag for it, so a call needs no lookup | A cache of public keys, whose misses would reorder pipelined calls |
| Bounding storage | Nothing is stored before a funding; quotas for each owner; half of the ids and sessions for all of them | A fee for opening, which would change the amount that a trader sees credited |

Orders stay unsigned. One verification took 77 to 90 microseconds, which is about 50 orders.

## Verification off the matching thread

The consensus thread finds the signed requests when it submits an entry, and two threads verify them. The matching thread takes the answer. A request still holds
up later ones until its signature is checked, because the log has one order, but a burst is verified in parallel and ahead of the engine. After 300 microseconds the
matching thread verifies the signature itself, so starved threads cannot stall it. Finding the requests took 11 to 16 ns for a frame with one order, on an idle CPU.

## Wrong guesses

- A snapshot's loader expected a key's creator before that key. An owner key has a higher id than the keys that it creates. The restored twin of the differential test found that.
- CCXT refuses an address of one repeated character, such as the account id 4.

## Open

- A web call that an Ed25519 key signs is verified on the connection's thread, which also serves orders. A gateway's limit of 6,000 a second leaves that thread about half of its time.
- Whoever owns money can open many accounts in turn, by claiming it and being funded again. That is limited only by the range of ids.

## Independent test (model-labelled)

On real processes, a withdrawal that was sent four times at once to two gateways executed once, and again had no effect after a `restore` that lost nothing. Signatures for another account, exchange or action,
nonces outside the window and bad amounts were refused. Of 563 requests for a proof across four deaths of the registry's first replica and of operators, four got no reply, and two went back to an earlier epoch.
A `restore` that loses owners' requests, and `--accept-loss`, were not run on processes.

| Find, from reading the code | Fix |
| --- | --- |
| A full token bucket admitted a frame of 256 signed requests: about 10 ms of verification, calculated, before any later order | A frame may have 8 |
| The matching thread waited 300 microseconds for a verification that no thread had begun | It verifies that one at once |
| `--accept-loss` with a receipt older than the credited deposits skipped too few ids, so a new key's deposit could go to a lost owner's account | It then skips 50,000 more. That is an estimate |

Still open: an owner whose first funding is lost in that way keeps the account, but cannot deposit to it or open it in the trading page.

Changed tests: `RandomHistory`, `DifferentialTest` and `ComparingExecutor` only gained inputs and checks. `AdministrationScenarioTest` had lost its ids above 30 million, and now reaches 65 million.
