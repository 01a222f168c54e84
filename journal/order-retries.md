# Retries and order replies

## The problem

On 864b79d a REST market order ran twice: it was logged just before two operators paused for 12 s, and the first batch after
the pause forgot its client order id, 10 s of log time after the close. The cap of 2^20 closed orders let any account's mass
cancel do the same. Retries were matched on too few terms, and replies filled what they did not know with 0 or the present time.

## Retention

| Option | Verdict |
| --- | --- |
| A longer fixed time | Any outage can be longer. At about 100,000 closes a second, each further 10 s takes 128 MB |
| The last N orders of each account | 64 for 40,000 accounts take 330 MB, and a program that reuses an id after 10 s would get an old order back |
| Count only batches with requests | A quiet exchange would never free an id |
| Count at most 1 s for each gap between batches, and nothing while no session is connected | Chosen. One more field in the exchange record; it covers a lost majority, a restart and the loss of all gateways |

The engine cannot see that one gateway is cut off while others trade. That gateway's session still learns the outcome by its
resend, so the web API keeps each placement that it answered with -1007 until 10 s after that. 

The cap became admission control. Closing an order moves a record and takes no memory, so only new orders need a limit.

## A late retry

A client whose gateway crashed, and whose timeout and back-off took over 10 s, still ran its order twice.

| Option | Verdict |
| --- | --- |
| Tell the client to query first | The first choice. No stock client does it |
| Look each new id up in the archive | Orders would depend on the archive |
| 10 minutes for every order | 7.7 GB at the reference load, for sessions that have sequence numbers and do not need it |
| 10 minutes only for orders that traded | An order that the dead-man switch cancelled would come back |
| A flag in the order | Rules version 2 refuses it, so a gateway would have to know at which request the rules change |
| 10 minutes for orders from the web API's session slots, in a second FIFO | Chosen. No message changes, and released gateways get it too. A binary order costs one comparison of a field in a cache line that it reads anyway |

Memory is bounded by refusing, never by forgetting. The account's limit of 1,000,000 is above the 600,000 that the default rate limit
allows in 10 minutes. From 2^25 in all (4.3 GB of records, 56,000 web orders a second for the whole time) it falls to 256, so
that the heavy accounts are refused and the others trade on.

The price: a program that reuses an id within 10 minutes gets the old order or -4116. No rule can tell that from a retry.

## Orders without a client order id

Their id came from the signature, so ten orders signed in one millisecond were one order with ten successful replies. A
WebSocket request's `id` now tells them apart. Over REST, equal bytes may be a resend or a second order. A new order would
make resends unsafe, and the original order would be a false success, so the reply is -4116.

## Where the values come from

A read after each command would give exact replies without a format change, at twice the latency. Instead `Result` gained
8 bytes (the time) and `OrderEvent` 30 (time, notional, trigger and expiry), which the archive needs too. Their cost to the
engine was not measured, because the machine was loaded.

- I assumed that the 128-byte order record had 8 free bytes; the copy-on-write stamp has them. The creation time went to 48
  bits, which freed 16 for the age at the last update. Beyond 65 s the time goes into the order's condition record.
- The first version answered a resend with time 0, to store nothing. The test that a resend gets the same result failed, rightly.
  The result slot had exactly 6 spare bytes.
- A reduce-only order is cut to the position, so its stored quantity cannot identify a retry. Its requested quantity is kept.

Two scenario tests passed the retention with one jump of 10 s, which is now an outage; they take ten steps of 1 s and assert the
same. The test of the cap runs under rules version 2, beside a new one that nothing is forgotten early under version 3.

## One idempotency table

Three mechanisms recognized a retry: a closed order without an id for a rejection, a comparison of twelve fields after a second read, and
a cache of unknown outcomes in each gateway. The comparison used the order's present terms, so the retry of an amended order was -4116.

| Option | Verdict |
| --- | --- |
| A hash in the order's record | Rejections would still need their own mechanism |
| One entry for each client order id | A second rejection with other terms would replace the first, whose delayed attempt could then execute |
| An entry for each hash of the whole message, for 10 minutes | Chosen. It names no field, so it cannot omit one. An entry takes 64 bytes |

The result code stays `DUPLICATE_CLIENT_ORDER_ID`, with a new flag, so released gateways work as before. Without that flag, as under
earlier rules, a new gateway answers -4116: true, and never a second execution or a false success. Keeping the comparison for those
rules was the alternative. Without the cache, a retry that meets no majority is refused at the first gateway as it was at all others.

The web API's part went from 232 lines to 123. The engine grew by 304, because the rejections of rules version 4 must stay for its
replay. The estimate was 300 fewer in all.

### What an independent model tester found

A client placed four kinds of REST order through a live upgrade from b9a7f895, a restart and a handoff back to rules version 4, and retried each after every step.

| Finding | Repair |
| --- | --- |
| All 261 retries of orders from before the handoff were -4116, and so is every retry under earlier rules | `isRetry` is null if the order has no entry. The gateway then encodes the order as a command, and compares the bytes |
| A retry without a majority was -1008 while its first attempt was under way | The gateway keeps the pending outcome again, under the whole request |
| A rejection was lost in a return to rules version 4, so its retry executed | Its entry has what that version's record needs. That takes 128 bytes instead of 64; a second table would have needed a second snapshot section |

So the table replaced one of the three mechanisms, and two stay in a form that lists no terms. A return to rules version 3 still loses rejections, because it has none.
A wrong guess: that gateways of two releases encode one order with different headers. A header has the last version that changed its message. A release that
adds a field to an order must keep the old bytes for orders without it, or a rejection through an old gateway will not match its retry.
