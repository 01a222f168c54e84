# One manifest, and changes without a restart

**Problem.** Addresses and gateways were fixed at each server's start, and lay in five kinds of file. Replacing a lost site took two edited files, 14 commands and a restart of each surviving
operator, when no voter was to spare. A new gateway needed a restart of every operator, only the last could be removed, and a dead one stayed a witness.

## What the manifest holds

| Option | Verdict |
| --- | --- |
| Everything, cluster files and pinned keys too | Operators add a successor's cluster file and pins by their own approval, without the administrator's key. The administrator must not be able to sign those |
| Signed digests of the existing files | It replaces nothing, and a running server would read a change in several steps |
| The replicated log | The registry, the gateways and a recovering operator need the addresses before there is a leader |
| What the administrator may change alone: sites, addresses, gateways, archives, revoked certificates | Chosen. A move and its revocation are one atomic file |

`sites.toml` and `registry-replicas.toml` are gone. `lucerna.toml`, `archive-N.toml` and the list in `ca.pem` remain as exports, because traders and the released servers of a live upgrade read them.
A version lists its ancestors, since a higher number alone can come from an administrator's restored backup. `history.toml` and the secrets' fingerprints keep their own rollback rules:
a restore writes the first without the administrator's key, and released hosts have both without a manifest.

Ten places dial another server, some with addresses from a signed announcement. Reloading each was rejected. The network forwards an old address to the present host in `connect`, and the registry's HTTP client reads its URL for each request.
The cost: a server keeps its ports, and no other may take an address that it has left.

## Moving a server

The old host may only be cut off, and still be a voter. Operators install bundles at different times, so with operator 2 moved, {0, 1, new 2} and {old 2, 3, 4} are both majorities.

| Option | Verdict |
| --- | --- |
| Revoke, and start the new server at once | That split |
| The new operator waits for a majority of its peers | After two moves in turn, the two old hosts accept each other, and one lagging operator completes their majority |
| Withhold the new certificate | The new host could not print the fingerprint that the others need to install |
| Suspend the server in one version, and end that in the next, once all operators and all other servers of its kind report the first | Chosen. It costs a second installation on the new host, and a server that is down must be moved too |

A server reports a version only after its revocation list has it, and a network closes revoked links before it delivers another frame. The reports come from the unauthenticated status port, as those for `declare-lost` do.
An image of a whole host brings back its old manifest. See the independent test below.

## Changing the witnesses

- **Adding.** The gateway is suspended until every operator and gateway has it. An operator's old image can still lack it, so gateways report their membership version, and an operator with an earlier one does not count them.
  Without that check, `GatewayChangeTest` fails.
- **Removing.** Dropping a witness at once is wrong twice. It may be the only one that knows the last release. And with four gateways, two stale [exclusion records](witness-set.md) are no majority, but with three they are.
  So the first version only revokes it. It falls silent, the leader excludes it through the log, and every other gateway syncs that record. Only then does the second version drop it. Operators may apply that one in any order.

This is an argument with two simulator tests. The release rule's model has no change of members.

## Measurements

Five operators as 2+2+1 on one machine, with a load average of 60 to 110 on 32 cores from other work. The servers had default settings, but ran with C1 and the serial collector. Each column is one run.

`lucerna run-sites` with 2 ms between sites, 10,000 messages a second, five deposits and claims a second, a state of 20 MB and epochs of 5 s. The site was cut off and then killed. The leader was killed and restarted after 60 s.

| Lost site | Two operators, the leader, the registry's leader, an archive | Two operators, the leader, an archive | One operator |
| --- | --- | --- | --- |
| Next deposit, checkpoint and claim at the registry, s | 1.0, 1.4, 1.8 | 0.2, 1.0, 1.8 | 0.2, 1.1, 1.6 |
| Gap when the survivor restarts, s | 4.9 | 6.4 | 0.25 |
| Empty disks at the return | One operator | All five servers | One operator |
| Full redundancy after the return, s | 7.1 | 13.5 | 9.1 |
| Holes in the archives | 0 | 0 | 0 |

A run with the default JVM options at 20,000 a second met a load average of 160 to 280. Deposits, claims and checkpoints resumed after 1.5, 1.7 and 4.6 s. The survivor's JVM took 28 s to start, the gap was 39 s, and the starved cluster then changed
leaders and served only part of the load for 30 s more. Redundancy took 51 s, with no hole. The reference state of 2 GB was not measured.

The audit's `lose_site`, with epochs of 2 s, violated no promise in 12 faults. At 300 requests a second, the next checkpoint was registered after 1.6, 2.2, 2.4 and 3.7 s. At 1,000 a second and a load average near 90, the last three
of eight took 7.8, 3.8 and 7.6 s, which misses 5 s. The others were not recorded, nor were that run's logs. In two other runs' logs, the registry's new leader handed over to the third replica after about 2 s and got the
leadership back within 0.2 s, which failed the requests in flight. Its rule compared the operators that reached each replica at one instant. An advantage must now last 2 s.

The manual's steps, with a directory and an address for each host, at 3,000 messages a second:

| Step | Time, with the installations and the start |
| --- | --- |
| Add two gateways | 20 s |
| Remove two | 14 s |
| Replace a frozen site: two operators, a gateway, the first registry replica and an archive, all with empty disks | 34 s |

The frozen site was then resumed. Its operators stayed at their last position, and its gateway and replica were not ready. Another site was then killed, and trading and deposits went on.
No other server restarted, and no promise was violated. The longest gap was 132 ms, and 8 of 720,000 requests found no connection. The new archive had the whole history.

## Wrong guesses

- Adding one gateway to three sites seemed the normal case. It leaves two of four after a site loss, so the command takes several hosts.
- The first `remove-archive` removed the only complete archive before the new one had started, and the operators then kept their log for a history that nobody had. It now compares the archives first.

## Independent test (model-labelled)

| Trial on real processes | Result |
| --- | --- |
| An operator's host image from before `move-node`, and the moved operator's old host, while the other two are paused | The image rejoined without any gateway, and the pair acknowledged two commands. The other two then led a diverging log, and finally stopped answering. Fixed: peers and gateways report `membership_version`, and no recovery ends behind it. Gateways now confirm an operator's move. Registry replicas have the same check, tested in one process |
| SIGKILL of `move-node` at three steps, and of `add-gateway` and `remove-gateway`, then a repeat | Each continued. `cluster up` failed on the suspended server, and now skips it. After a kill between the last manifest version and the server's start, `add-gateway` refuses until `cluster up` has started it |
| Moving an operator of each cluster during an announced upgrade | The handoff completed. There was no load, because the trial had removed or moved both gateways that its clients knew, and so it has no check of their history |
| `--preferred-site` | The leader started there, and followed a change within 4.3 s of the installation |
| The audit's `lose_site` at 1,000 requests a second, in a run that was cut short | The next checkpoint after 1.5, 0.4, 2.1 s. The cause of the earlier 7.6 and 7.8 s is not established |

The changes to `BundleTest`, `UpgradeChecksTest` and the fixtures change only their setup, and loosen no assertion. Confirmations still use the unauthenticated status port.

## The first checkpoint after a site loss

The times of 7.6 and 7.8 s did not recur. `bin/audit --scenario lose_site --site-rtt-ms 2 --operators 5 --seed 8102` ran twice on 39697c21, at a load average of 200 to 310.

- With the scheduler's default share for all 14 processes together, the one loss took 4.8 s: 1.4 to elect the registry's leader, 1.8 until the three surviving operators had confirmed its journal, and 1.6 more to register a
  checkpoint. A JVM then needed about a minute to start, and the run failed P8, because the restarted replica was not ready within 120 s.
- With about nine times that share, six losses took 3.6, 2.2, 1.2, 2.0, 1.1 and 1.4 s, and no promise was violated.

So those three steps run in series, and each grows when CPUs are scarce. That probably explains the earlier figures, and nothing was changed.
