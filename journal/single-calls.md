# Single calls, small and large

`lucerna bench calls` times one call at a time on an idle cluster. Small is 100 open orders and 200 accounts with a
withdrawal; large is 1,000,000 and 100,000. The first runs shared the machine with builds, so only large differences count.

| Finding | Before | Change | After |
| --- | --- | --- | --- |
| A REST list of a million orders built about 350 MB of JSON in a gateway's 2 GiB heap | 33 s on 3 shared cores | At most 10,000 orders, formatted off the sessions' thread | An error |
| Every client command spent its time starting | 1.7 to 1.9 s, 4.3 s of CPU | See below | 0.6 to 0.7 s, 1.2 s of CPU |
| The SDK stored a page of a book before it requested the next | 2.9 s for a million orders | It requests first | Not established: 4.5 s in a run with 44 s of steal, in which a read of an account also took twice as long |
| `order list` formatted and flushed each row | 37 s for a million rows on 3 shared cores | Padding by hand, one flush | 8.5 s on a free machine, half of it the reads; not comparable |

Proofs and claims do not grow with the number of accounts: 1.6 and 6.6 ms small, 1.9 and 6.7 ms large.

## The start of a command

`lucerna account`, three times each, with the changes added one by one.

| Change | Elapsed, s | CPU, s |
| --- | --- | --- |
| None | 1.71 to 1.89 | 4.3 to 4.5 |
| picocli models only the named subcommand | 1.31 to 1.56 | 3.1 to 3.5 |
| C1 only, and the serial collector | 1.20 to 1.48 | 1.9 to 2.3 |
| A dynamic class archive | 0.63 to 0.73, after 2.6 for the run that writes it | 1.1 to 1.4 |

The script leaves the collector alone, because a user's own choice in `LUCERNA_JAVA_OPTIONS` would conflict with it. It
writes the archive under a temporary name, so that concurrent commands never map half of one.

## What bounds a snapshot

A book comes in pages of 1,000 orders, one after the other, and each is a linearizable read: a round trip to the leader
for its position, then one to a follower. Skipping the leader for later pages would halve that, and was rejected because
such a page could precede an acknowledgment (P4).

## All sessions at once

40,300 sessions were reset and reconnected within 1 ms of each other, from one address, at 4 gateways, beside 20,000
messages a second. The p99 from reconnecting to having read the account was 4.0 s, in one run with no violation.

## Orders, and a second attempt at the start of a command

An order took 1.6 ms through the SDK, 5.7 ms over REST and 0.7 to 0.8 s through the command line. REST's excess is cold code: on a
loaded machine, the medians of a Python client's first five groups of 200 orders were 6.1, 4.4, 3.3, 2.8 and 2.2 ms, where the SDK took 2.4.

A command loads 4,800 classes. Its time goes to picocli (a quarter), the native TLS libraries, the TOML reader and one ECDSA check
in cold code. These are changes of the medians of 7 to 21 alternated runs of `lucerna account`, on a loaded machine:

| Change | Elapsed | CPU | Verdict |
| --- | --- | --- | --- |
| Compile thresholds times 5 | -9%, -13%, -16% | -22 to -28% | Chosen. Times 3 and 10 gained less |
| Native libraries load on a second thread while the configuration is read | -3 to -14% | The same | Not taken, see below |
| The JDK's AOT cache in place of the class archive | -2 to -8% | The same or more | Its first run takes 7 s |
| No CPU placement; no bytecode verification | Within 3% | Within 6% | |

One run on an idle machine with much steal, not alternated, compared the first two changes together with neither. The registry's
commands, which had only the first, took 0.92 s against 1.04. The gateway's commands, which had both, took 0.77 s against 0.68. So
no clean measurement supports the second. A much faster command needs a resident process or a native image; neither was built.
