# Overload and expensive accounts

## Short queues
The release refused only after 500 ms of queueing, so at 2,000,000/s accepted orders waited 540 ms.

A lower delay threshold would refuse after every failover, and with a slow disk, where refusing does not help. A fixed
window of requests would fill in any stall. The gateway instead looks for a queue that is long and grows while results
arrive. It then admits an account's orders while they hold less than four times the queue's free space, so the heaviest
accounts are refused first without any list of accounts.

At 2,000,000/s offered for 5 s, p99 was 40 ms with 9% refused on a quiet host, and 62 to 97 ms with 12 to 29% refused in
five runs with steal. Without a [feed shard](market-data-tier.md) it stayed at 516 and 647 ms, so this rule alone is not
enough.

The first version needed growth for only 75 ms. On 29 machines with a jittery network, 0.18% of 200,000 messages/s were
then refused. Its three intervals now each last as long as a full queue, from 25 to 100 ms, which changes nothing above
655,000/s. On 53 machines that version also refused 10% at 600,000/s, because it counted everything above the lowest latency as
queue. The limit now allows for the peak latency of the last two seconds without overload, up to 250 ms. Both changes have
only unit tests, and the figures above precede them.

## Charging for work
Rate limits counted requests, but one order can examine 512 others and one read can return 1,000. Match steps and reply
bytes are now charged when the answer arrives. A burst would be admitted before its first answer, so each account also
has a small window, beyond which it is paced. Reads wait instead of being refused, because a refusal in the middle of a
paged read restarts it.

One account sent about 400 orders a second while others sent bursts within their rate limits. Two alternated runs, on a
loaded machine:

| Other traffic | Its p99 on the release | Now |
| --- | --- | --- |
| None | 12.7, 3.8 ms | 17.0, 17.1 ms |
| 1,000 reads a second of 990 open orders | 190, 84 ms | 12.4, 8.2 ms |
| Four accounts with 1,000 unfillable FOK orders a second each | 198, 156 ms | 11.4, 10.8 ms |

None of its orders was refused. Why the first row is now slower than the others was not traced.
The FOK row includes the engine's step budgets. The price is that an account with the default
limit reads 4 MB/s at most.

## Reconnect storms: not solved
80% of 40,300 sessions reconnected within 1.5 s at 200,000/s, on one machine:

| Version | Steal | All back after | Other disconnects | Refused | Unaffected p99 | Generator's send lag, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Release | 104 s | 7.2 s | 2 | 1.8% | 1.2 s | 0.8 s |
| Logins on feed shards | 1 s | 5.9 s | 0 | 0.006% | 1.4 s | 1.0 s |
| Also the three changes below | 63 s | 9.2 s | 0 | 3.8% | 2.2 s | 2.7 s |

Most of the delay arises before a message leaves the generator, whose threads each reconnect 4,000 sessions. The servers'
share needs separate machines. Two guesses had no support in the profiles: a slow `connect` among ports in TIME_WAIT, and
the audit of a large maker's orders. The generator now sends a real reset all the same. A profile did show event loops
waiting up to 56 ms for a lock of the handshake pool, which is gone, and a poll now releases only a few closed sockets.
Neither change has a measured gain.
