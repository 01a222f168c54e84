# Journal

## Design decisions and measurements

Each file has a problem, the options with their numbers, and what failed. A later file can supersede an earlier one.

- [Account and key changes reach gateways as outputs](account-changes.md)
- [Administration that does what was asked](administration.md)
- [Credit in the engine's time](admission-credit.md)
- [Anonymous clients, and the master secret](anonymous-clients.md)
- [The shape of the system](architecture.md)
- [The archive pin](archive-pin.md)
- [The black-box audit](audit.md)
- [Proofs of balance](balance-proofs.md)
- [The baseline against a later commit](baseline.md)
- [The last gaps for Binance clients](binance-gaps.md)
- [Bounding the work of orders](bounded-work.md)
- [Comparing ancestry before terms](branch-ids.md)
- [Candle streams and price candles](candle-streams.md)
- [Elections and recovery](consensus.md)
- [Console and alerts](console-and-alerts.md)
- [What the fixes since 4cf8e2c cost](cost-of-the-fixes.md)
- [Where threads run, and what an idle one does](cpu-placement.md)
- [The time of a liquidation cascade](crash-cascade.md)
- [Latency in the second of a crash](crash-latency.md)
- [One manifest, and changes without a restart](deployment-manifest.md)
- [How much the differential test detects](differential-testing.md)
- [Wrong disks, and clients after a restore](disk-ownership.md)
- [Engine capacity](engine-capacity.md)
- [The engine's cliffs](engine-cliffs.md)
- [2,048 markets, 67 million accounts, and state that threads can divide](engine-limits.md)
- [The engine's time on a cluster's log](engine-on-a-cluster-log.md)
- [Taking a consistent state without a pause](engine-snapshots.md)
- [Engine speed](engine-speed.md)
- [Executing a batch while it is being synced](execution-during-sync.md)
- [One failure detector and one leader placement](failure-detector.md)
- [A way out of a fatal input](fatal-inputs.md)
- [Fault runs and test reviews after sites, the replicated registry and rules version 5](fault-runs.md)
- [Changes to fault tests](fault-test-changes.md)
- [Feed cursors, and feeds at a million messages a second](feed-cursors.md)
- [The final measurements](final-measurements.md)
- [When a gateway writes to a socket](gateway-flushes.md)
- [Gateway leases](gateway-leases.md)
- [How a gateway knows what to resend](gateway-resends.md)
- [How the new cluster follows the old one](handoff.md)
- [Keeping the history](history-archive.md)
- [The index guard](index-guard.md)
- [References in the history index under a retention](index-reference-expiry.md)
- [A cap on each market's draw from the insurance fund](insurance-cap.md)
- [Chosen leverage and isolated margin](isolated-margin.md)
- [Who holds which key](key-custody.md)
- [Ten million accounts](large-states.md)
- [The last checks of rules version 6](last-checks.md)
- [The tail of the acknowledgment latency](latency-tail.md)
- [A starting server was reported as exited](launcher-exit-check.md)
- [Leadership follows service](leadership.md)
- [Leads about the archive](leads-archive.md)
- [Leads in the clients that needed no change](leads-clients.md)
- [Leads about the engine and the clocks](leads-engine.md)
- [Leads about the gateway](leads-gateway.md)
- [The wrong results, losses and hangs that the manual of 4cf8e2c admitted](leads-manual.md)
- [Leads and documented limits of the registry and of restore](leads-registry.md)
- [Leads of the operator's tools](leads-tools.md)
- [Leads in the web API and the page that needed no change](leads-web.md)
- [The load generator and the promise check](load-generator.md)
- [How the log reaches the disk](log-writes.md)
- [Accounts at their margin limit, and price updates that visit few accounts](margin-limit.md)
- [Market data as a tier of its own](market-data-tier.md)
- [Mass quotes, protection and cancel scopes](mass-quotes.md)
- [Separating the product from its test tools](module-layout.md)
- [Linking only with the previous release](old-release-links.md)
- [Latency of the order path](order-path-latency.md)
- [Retries and order replies](order-retries.md)
- [Prices after an outage](outage-prices.md)
- [One budget for a batch's outputs](output-budget.md)
- [Overload and expensive accounts](overload.md)
- [Accounts with an owner key](owner-keys.md)
- [Sub-accounts, risk controls and fee tiers](owners.md)
- [Parallel windows](parallel-windows.md)
- [Performance of release 0.1.0](performance-0.1.0.md)
- [Performance of the builds up to cf74ca9e](performance-earlier-builds.md)
- [Stops tied to a position](position-stops.md)
- [An independent check of every promise](promise-check.md)
- [The reconnect loop](reconnect-loop.md)
- [The registry's durability](registry-durability.md)
- [Three replicas of the registry](registry-replicas.md)
- [Rejoining with an empty disk, and a new cluster's catch-up](rejoin.md)
- [The release's faults, and the tests that hold them](release-faults.md)
- [Releasing results ahead of the gateway's sync](release-rule.md)
- [Replication slots and hole filling](replication-slots.md)
- [The reproductions of release 4cf8e2c's bugs](reproductions.md)
- [Restarting all operators](restarts.md)
- [A return to earlier rules loses nothing, or is aborted](return-to-earlier-rules.md)
- [Review of the limits that were called inherent](review-of-limits.md)
- [Code review](review.md)
- [The cost of the risk features](risk-feature-cost.md)
- [The run on 1,000 machines](scale-1000-machines.md)
- [Thirty machines](scale-30-machines.md)
- [Three sites on separate machines](scale-three-sites.md)
- [From one machine to a thousand](scale.md)
- [Schema evolution and message validation](schema-evolution.md)
- [Spreading busy sessions over shards](shard-balance.md)
- [What the simulator found](simulator.md)
- [Single calls, small and large](single-calls.md)
- [Sites in a deployment](sites.md)
- [The slowest log](slowest-log.md)
- [Snapshots, certificates and transfer](snapshot-service.md)
- [Solvency](solvency.md)
- [Detecting a stalled engine](stalled-engine.md)
- [Starved CPUs](starved-cpus.md)
- [Steady time](steady-time.md)
- [Stops that stay, and one margin check](stops-and-entry-checks.md)
- [Finding replaced entries after the log is pruned](term-history.md)
- [TLS links without a channel pipeline](tls-links.md)
- [The trading page](trading-page.md)
- [Trading rules that bound the work of a batch](trading-rules.md)
- [An upgrade changes the build first, and the rules later](upgrade-in-two-steps.md)
- [The web API](web-api.md)
- [Web calls with many keys](web-calls.md)
- [Web streams, and the web API's memory](web-streams.md)
- [Where the time of an order goes](where-the-time-goes.md)
- [Changing the witness set through the log](witness-set.md)
- [One sync in series](witness-tail.md)
- [Pacing small writes by the round trip](write-pacing.md)

## Bugs

`bugs/` has one file for each bug: who found it, its cause, the fix with its
cost, and its test. An id that starts with `new-`, `found-`, `third-`, `fourth-`, `fifth-` or `lead-` names a bug that was found while the others were being fixed.
One that starts with `r6-` was open in release 9953d830, or was found while fixing those. One with `r7-` was found after release 2dc7f208.
The state "open" includes a bug whose remainder is an [inherent limit](../docs/guarantees.md#other-inherent-limits) or exists only with an [earlier release](../docs/compatibility.md).

| Id | State | Bug |
| --- | --- | --- |
| [r6-audit-01-slow-transfer-with-four-clusters](bugs/r6-audit-01-slow-transfer-with-four-clusters.md) | open | A leader that is cut off from the gateways hands over too slowly |
| [r6-clients-lead-20-stale-index-rejects-isolated-order](bugs/r6-clients-lead-20-stale-index-rejects-isolated-order.md) | open | With a stale index, an isolated order is rejected whatever the cash |
| [r6-cluster2-02-earlier-declaration-outranks-new-history](bugs/r6-cluster2-02-earlier-declaration-outranks-new-history.md) | open | An abandoned history with two declarations outranks the new one |
| [r6-cluster4-02-short-account-replay-delays-results](bugs/r6-cluster4-02-short-account-replay-delays-results.md) | open | An `ACCOUNT` replay of under 131,072 events can delay results |
| [r6-engine2-01-ended-claim-lowers-other-excess](bugs/r6-engine2-01-ended-claim-lowers-other-excess.md) | open | A hedger's cover from a third market pays a gap beyond the cap |
| [r6-engine2-02-longer-window-refunds-expired-draw](bugs/r6-engine2-02-longer-window-refunds-expired-draw.md) | open | After a longer insurance window is set, an ended claim erases a paid draw |
| [r6-final5-02-reopened-market-is-live-at-mixed-index](bugs/r6-final5-02-reopened-market-is-live-at-mixed-index.md) | open | A market that reopens after an outage gives leverage at an index that includes an earlier report |
| [r6-k04-stale-mark-liquidates-hedged-account](bugs/r6-k04-stale-mark-liquidates-hedged-account.md) | open | A mark from before an outage liquidates a hedged account |
| [r6-k07-deposit-repeats-after-accept-loss](bugs/r6-k07-deposit-repeats-after-accept-loss.md) | open | A deposit executed twice after `registry --accept-loss` |
| [r6-k11-late-retry-moves-cash-again](bugs/r6-k11-late-retry-moves-cash-again.md) | open | A withdrawal or transfer executes again after 10 minutes |
| [r6-k13-missing-price-delays-all-stops](bugs/r6-k13-missing-price-delays-all-stops.md) | open | One missing price delays all markets' stops |
| [r6-k14-fast-clock-fires-dead-man-switch](bugs/r6-k14-fast-clock-fires-dead-man-switch.md) | open | One fast clock of two fires a dead-man switch early |
| [r6-k15-stop-misses-price-within-batch](bugs/r6-k15-stop-misses-price-within-batch.md) | open | A stop misses a price that returns within one batch |
| [r6-k17-unchecked-replay-tail](bugs/r6-k17-unchecked-replay-tail.md) | open | A replay that differs in the last 20 ms is served while the releasing gateway is down |
| [r6-k22-resent-cancel-reports-failure](bugs/r6-k22-resent-cancel-reports-failure.md) | open | A resent cancel reports -2011 although it cancelled the order |
| [r6-k26-ccxt-differences](bugs/r6-k26-ccxt-differences.md) | open | CCXT misses rows, merges liquidations and overstates the maintenance margin |
| [r6-k30-exception-outside-a-request](bugs/r6-k30-exception-outside-a-request.md) | open | An engine exception outside a request stops trading until a new build |
| [r6-k31-lost-successor-stops-trading](bugs/r6-k31-lost-successor-stops-trading.md) | open | Losing the new cluster's majority at the end of a handoff stops trading |
| [r6-k32-restarted-majority-awaits-missing-gateway](bugs/r6-k32-restarted-majority-awaits-missing-gateway.md) | open | A restarted majority waits for a missing gateway |
| [r6-k33-excluded-gateway-cannot-serve-alone](bugs/r6-k33-excluded-gateway-cannot-serve-alone.md) | open | An excluded gateway refuses orders while it is the only one that runs |
| [r6-k36-handoff-aborts-on-busy-cpus](bugs/r6-k36-handoff-aborts-on-busy-cpus.md) | open | A handoff aborts on busy CPUs |
| [r6-k41-reconnect-storm](bugs/r6-k41-reconnect-storm.md) | open | A reconnect storm takes over 10 s and harms other clients |
| [r6-k46-journal-is-never-truncated](bugs/r6-k46-journal-is-never-truncated.md) | open | The registry's journal was never truncated |
| [r6-k47-index-rebuild-refuses-reads](bugs/r6-k47-index-rebuild-refuses-reads.md) | open | An archive refuses history reads while its index trails |
| [r6-k48-slow-leader](bugs/r6-k48-slow-leader.md) | open | A capped leader causes refusals, and a long silence slows the next failover |
| [r6-k57-rate-limit-multiplies-by-gateways](bugs/r6-k57-rate-limit-multiplies-by-gateways.md) | open | An owner gets its rate limit at each gateway |
| [r6-keys-owners-use-up-key-ids](bugs/r6-keys-owners-use-up-key-ids.md) | open | Owners can use up the key ids |
| [r6-ledger-03-faucet-request-exhausts-supply](bugs/r6-ledger-03-faucet-request-exhausts-supply.md) | open | One unsigned funding took a faucet exchange's whole supply |
| [r6-ledger-lead-05-client-cannot-reach-the-leader](bugs/r6-ledger-lead-05-client-cannot-reach-the-leader.md) | open | A client that reaches only the registry's followers is refused |
| [r6-operator-heap-is-below-the-account-limit](bugs/r6-operator-heap-is-below-the-account-limit.md) | open | An operator's default heap is too small for the engine's limit of accounts |
| [r6-ops2-lead-01-unnoticed-rollback](bugs/r6-ops2-lead-01-unnoticed-rollback.md) | open | After an unnoticed rollback, the missing operator erases later orders |
| [r6-ops3-lead-exhausted-operator-blames-archives](bugs/r6-ops3-lead-exhausted-operator-blames-archives.md) | open | A partitioned operator that is retired or has an exhausted log advises declaring the archives lost |
| [r6-ops5-lead-state-files-lack-checksums](bugs/r6-ops5-lead-state-files-lack-checksums.md) | open | A changed digit in `history.toml`, `expired-before` or `truncated-from` is accepted |
| [r6-record-lead-02-no-upgrade-at-distant-sites](bugs/r6-record-lead-02-no-upgrade-at-distant-sites.md) | open | Between sites that are 100 ms apart, every upgrade aborts |
| [r6-engine-lead-08-trimming-has-no-budget](bugs/r6-engine-lead-08-trimming-has-no-budget.md) | fixed | Removals of reduce-only and tied orders have no budget |
| [r6-record-lead-03-no-upgrade-while-a-site-is-lost](bugs/r6-record-lead-03-no-upgrade-while-a-site-is-lost.md) | fixed | While one site is lost, a new cluster never recovers |
| [r6-record3-06-declared-loss-reissues-secret](bugs/r6-record3-06-declared-loss-reissues-secret.md) | open | After `declare-lost`, a lost key's secret opens another account, and a revoked key works |
| [r6-record5-03-balance-proof-goes-back](bugs/r6-record5-03-balance-proof-goes-back.md) | fixed | A balance proof can be of an earlier epoch than the last one, or missing |
| [r6-recovery-02-rejections-defeat-waiver-search](bugs/r6-recovery-02-rejections-defeat-waiver-search.md) | open | Rejections defeat the search for margin waivers |
| [r6-registry-two-lost-logs-elect-no-leader](bugs/r6-registry-two-lost-logs-elect-no-leader.md) | open | No registry replica leads after two have lost their Raft logs |
| [r6-registry5-01-log-deletion-leaves-no-majority](bugs/r6-registry5-01-log-deletion-leaves-no-majority.md) | open | A registry replica that deletes its Raft log can leave no majority |
| [r6-restore-lead-two-lost-sites](bugs/r6-restore-lead-two-lost-sites.md) | open | After the loss of two sites with their addresses, no procedure applies |
| [r6-rules2-06-provisional-deficit-cuts-bystander](bugs/r6-rules2-06-provisional-deficit-cuts-bystander.md) | open | A deficit that never existed empties the fund and cuts another market's winner |
| [r6-sessions-reserved-connections-fill-a-shard](bugs/r6-sessions-reserved-connections-fill-a-shard.md) | open | 1,024 owners with 32 connections each fill a shard |
| [r6-stale-01-report-order-changes-balances](bugs/r6-stale-01-report-order-changes-balances.md) | open | After an outage, the order of the first reports changes balances |
| [r6-stress-lead-4-web-streams-delay-cancels](bugs/r6-stress-lead-4-web-streams-delay-cancels.md) | open | One owner's 400 user data streams delay another's REST cancel |
| [r6-web2-01-resent-cancel-all-executes-twice](bugs/r6-web2-01-resent-cancel-all-executes-twice.md) | open | A resent cancel-all executes twice, and cancels later orders |
| [r6-web2-04-order-list-starts-before-its-first-id](bugs/r6-web2-04-order-list-starts-before-its-first-id.md) | open | `allOrders` from an `orderId` starts with an earlier liquidation |
| [r7-overload-01-stall-limits-cancels](bugs/r7-overload-01-stall-limits-cancels.md) | open | A stall while an overload's backlog drains gets cancels refused |
| [r7-overload-02-first-backlog](bugs/r7-overload-02-first-backlog.md) | open | The first second of an overload has a latency of several hundred ms |
| [r7-overload-03-constant-wait](bugs/r7-overload-03-constant-wait.md) | open | An engine that waits for a CPU has orders refused below its capacity |
| [r6-archive4-01-rebuild-never-ends-on-slow-disk](bugs/r6-archive4-01-rebuild-never-ends-on-slow-disk.md) | fixed | The rebuild of an archive's index never ends while a flush takes over 1 s |
| [r6-audit-02-damaged-watermark-file-stops-start](bugs/r6-audit-02-damaged-watermark-file-stops-start.md) | fixed | A server does not start if a small state file is damaged |
| [r6-ci-01-owner-proof-needs-receipts](bugs/r6-ci-01-owner-proof-needs-receipts.md) | fixed | An owner's balance proof fails while the operators are down |
| [r6-clients-01-sessions-are-never-freed](bugs/r6-clients-01-sessions-are-never-freed.md) | fixed | Sessions were never freed, so plain use locked a key out for good |
| [r6-clients-02-owner-transfer-ignores-client-id](bugs/r6-clients-02-owner-transfer-ignores-client-id.md) | fixed | An owner key's transfer ignores `clientTranId` |
| [r6-clients-03-risk-key-erases-other-limits](bugs/r6-clients-03-risk-key-erases-other-limits.md) | fixed | `risk set-limits` with a key that cannot read erases the other limits |
| [r6-clients-04-rejected-transfer-retry-then-cash-moves](bugs/r6-clients-04-rejected-transfer-retry-then-cash-moves.md) | fixed | A withdrawal or transfer executes after its retry was rejected |
| [r6-clients-05-created-key-from-retired-secret](bugs/r6-clients-05-created-key-from-retired-secret.md) | fixed | After a rotation, `POST /lucerna/v1/keys` returns credentials that do not work |
| [r6-clients-06-cancel-all-stops-reports-unknown](bugs/r6-clients-06-cancel-all-stops-reports-unknown.md) | fixed | `DELETE v1/algoOpenOrders` reports a missing scope as an unknown outcome |
| [r6-clients-07-refused-login-takes-session](bugs/r6-clients-07-refused-login-takes-session.md) | fixed | A login refused with `UNKNOWN_SUB_ACCOUNT` took the session |
| [r6-clients-08-reads-starve-kill-switch](bugs/r6-clients-08-reads-starve-kill-switch.md) | fixed | A runaway program's reads blocked its own revocation and kill switch |
| [r6-clients-09-pipelined-batch-amends-are-refused](bugs/r6-clients-09-pipelined-batch-amends-are-refused.md) | fixed | Pipelined batch amends run one at a time, and are refused |
| [r6-clients-10-retry-reports-price-before-amend](bugs/r6-clients-10-retry-reports-price-before-amend.md) | fixed | The retry of an amended order reports its old price |
| [r6-clients-11-cancel-ignores-parameters](bugs/r6-clients-11-cancel-ignores-parameters.md) | fixed | Three calls succeed although they ignore a parameter |
| [r6-clients-12-key-creation-exits-with-1](bugs/r6-clients-12-key-creation-exits-with-1.md) | fixed | `lucerna api-key create` exits with 1 after it has created a key |
| [r6-clients-13-market-data-slot-collision](bugs/r6-clients-13-market-data-slot-collision.md) | fixed | A session on slot 32,768 ended the market data of the session on slot 0 |
| [r6-clients-lead-01-untradable-stop-steers-mark](bugs/r6-clients-lead-01-untradable-stop-steers-mark.md) | fixed | A fired stop that may not trade steers the mark, and rejects quotes |
| [r6-clients-lead-04-cancel-all-stops-leaves-fired-stop](bugs/r6-clients-lead-04-cancel-all-stops-leaves-fired-stop.md) | fixed | Cancelling all conditional orders leaves a stop that has fired |
| [r6-clients-lead-09-null-text-is-a-value](bugs/r6-clients-lead-09-null-text-is-a-value.md) | fixed | The text `null` is a value in a query string |
| [r6-clients-lead-10-client-ids-share-one-namespace](bugs/r6-clients-lead-10-client-ids-share-one-namespace.md) | fixed | A withdrawal's id blocks a margin top-up with the same id |
| [r6-clients-lead-11-trailing-stop-has-two-trigger-prices](bugs/r6-clients-lead-11-trailing-stop-has-two-trigger-prices.md) | fixed | A trailing stop has two trigger prices |
| [r6-clients-lead-14-cancelled-order-lacks-update-time](bugs/r6-clients-lead-14-cancelled-order-lacks-update-time.md) | fixed | Directly after a mass cancel, an order has no `updateTime` |
| [r6-clients-lead-15-paused-gateway-ignores-receive-window](bugs/r6-clients-lead-15-paused-gateway-ignores-receive-window.md) | fixed | A paused gateway executes orders long after their receive window |
| [r6-clients-lead-17-cancel-of-stop-reports-no-fill](bugs/r6-clients-lead-17-cancel-of-stop-reports-no-fill.md) | fixed | CCXT's cancel of a partly filled stop reports no fill |
| [r6-clients-lead-19-pipelined-read-sees-later-cancel](bugs/r6-clients-lead-19-pipelined-read-sees-later-cancel.md) | fixed | A pipelined read reflects a cancel that was sent after it |
| [r6-clients2-01-page-stays-at-cut-off-gateway](bugs/r6-clients2-01-page-stays-at-cut-off-gateway.md) | fixed | The trading page stays at a gateway that reaches no operator |
| [r6-clients2-02-full-gateway-cancels-orders](bugs/r6-clients2-02-full-gateway-cancels-orders.md) | fixed | A login that a full gateway turns away cancels the account's orders |
| [r6-clients2-02-sdk-leaves-its-working-gateway](bugs/r6-clients2-02-sdk-leaves-its-working-gateway.md) | fixed | A move to a full gateway cancels a session's orders |
| [r6-clients2-03-slot-wraps](bugs/r6-clients2-03-slot-wraps.md) | fixed | Slot 65,536 takes over the session of slot 0 |
| [r6-clients2-04-raised-limit-keeps-web-input-budget](bugs/r6-clients2-04-raised-limit-keeps-web-input-budget.md) | fixed | A raised rate limit does not raise the web API's input budget |
| [r6-clients2-05-zero-public-key-hides-secret](bugs/r6-clients2-05-zero-public-key-hides-secret.md) | fixed | Two wrong replies to the creation of a key |
| [r6-clients2-06-pipelined-transfer-is-overtaken](bugs/r6-clients2-06-pipelined-transfer-is-overtaken.md) | fixed | Under rules version 5, a later call overtakes an owner's transfer with a client id |
| [r6-clients2-lead-amend-of-stop-has-wrong-code](bugs/r6-clients2-lead-amend-of-stop-has-wrong-code.md) | fixed | An amend of an untriggered stop is -2021 |
| [r6-clients2-lead-margin-repeat-is-not-marked](bugs/r6-clients2-lead-margin-repeat-is-not-marked.md) | fixed | `margin add --client-id` does not mark a repeat |
| [r6-clients2-lead-one-history-table-blocks-the-others](bugs/r6-clients2-lead-one-history-table-blocks-the-others.md) | fixed | One failed history table of the page hides the other two |
| [r6-clients2-lead-watch-book-ends-subscription](bugs/r6-clients2-lead-watch-book-ends-subscription.md) | fixed | `watchBook` of an unlisted market ends an accepted subscription |
| [r6-clients2-lead-withdrawal-list-gives-wrong-advice](bugs/r6-clients2-lead-withdrawal-list-gives-wrong-advice.md) | fixed | The error of a withdrawal list before a gap gives advice that cannot help |
| [r6-clients3-01-proxy-shares-signature-budget](bugs/r6-clients3-01-proxy-shares-signature-budget.md) | fixed | Behind a proxy, one owner's calls get another's cancels refused |
| [r6-clients3-03-accept-queue-starves-new-connections](bugs/r6-clients3-03-accept-queue-starves-new-connections.md) | fixed | One address keeps the accept queue of the web port full |
| [r6-clients3-04-page-hides-history-gap](bugs/r6-clients3-04-page-hides-history-gap.md) | fixed | The page shows a list that a gap has cut as complete |
| [r6-clients3-05-new-browser-needs-the-registry](bugs/r6-clients3-05-new-browser-needs-the-registry.md) | fixed | Without the registry, an owner in a new browser cannot see or cancel its orders |
| [r6-clients3-lead-order-list-gives-wrong-advice](bugs/r6-clients3-lead-order-list-gives-wrong-advice.md) | fixed | The error of an order list before a gap gives advice that cannot help |
| [r6-clients3-lead-page-keeps-removed-gateways](bugs/r6-clients3-lead-page-keeps-removed-gateways.md) | fixed | An open page never learns of added gateways |
| [r6-clients3-lead-ticker-ignores-added-archive](bugs/r6-clients3-lead-ticker-ignores-added-archive.md) | fixed | A ticker stays partial after the first archive is added |
| [r6-clients5-01-page-hides-keys-without-registry](bugs/r6-clients5-01-page-hides-keys-without-registry.md) | fixed | Without the registry, the page shows an empty list of keys, or no account at all |
| [r6-clients5-02-refund-shortens-paid-draw](bugs/r6-clients5-02-refund-shortens-paid-draw.md) | fixed | The end of a hedger's claim makes a later, paid draw expire early |
| [r6-cluster2-01-restarted-standby-awaits-excluded-gateway](bugs/r6-cluster2-01-restarted-standby-awaits-excluded-gateway.md) | fixed | After a site's loss, one restart of a new operator blocks the upgrade |
| [r6-cluster2-lead-no-move-after-handoff](bugs/r6-cluster2-lead-no-move-after-handoff.md) | fixed | No `move-node` works between the handoff and the gateways' restart |
| [r6-cluster2-leads](bugs/r6-cluster2-leads.md) | fixed | Four leads in the gateway and the operator |
| [r6-cluster4-01-account-replay-drops-gateway](bugs/r6-cluster4-01-account-replay-drops-gateway.md) | fixed | A long `ACCOUNT` replay delays results by 2 s and drops the gateway |
| [r6-console-01-stale-gateway-addresses](bugs/r6-console-01-stale-gateway-addresses.md) | fixed | The console misses a halt after its gateways are replaced |
| [r6-console-02-stopped-standby-is-loading](bugs/r6-console-02-stopped-standby-is-loading.md) | fixed | A stopped standby has the stage `LOADING` |
| [r6-console-03-standby-on-vacated-host](bugs/r6-console-03-standby-on-vacated-host.md) | fixed | `upgrade start` on one machine uses a vacated host |
| [r6-console-04-registry-outage-is-understated](bugs/r6-console-04-registry-outage-is-understated.md) | fixed | The console understates an outage of the registry |
| [r6-console-05-stale-lag-and-age](bugs/r6-console-05-stale-lag-and-age.md) | fixed | The console shows an outdated archive lag, and no age of checkpoints |
| [r6-console-06-stalled-leader-blames-archive](bugs/r6-console-06-stalled-leader-blames-archive.md) | fixed | A follower blames the archive for the leader's stalled engine |
| [r6-console-07-alarm-names-epoch-0](bugs/r6-console-07-alarm-names-epoch-0.md) | fixed | After a restart with the registry down, an alarm names epoch 0 |
| [r6-console-07-timeout-names-no-cause](bugs/r6-console-07-timeout-names-no-cause.md) | fixed | `cluster up` times out without naming the registry |
| [r6-core-01-adoption-stops-timers](bugs/r6-core-01-adoption-stops-timers.md) | fixed | `--adopt-state` stops every timer for the length of its pause |
| [r6-core-02-restart-after-handoff-skips-outage](bugs/r6-core-02-restart-after-handoff-skips-outage.md) | fixed | After a handoff, a restart of both clusters hides the outage from timers |
| [r6-core-03-no-transfer-with-full-logs](bugs/r6-core-03-no-transfer-with-full-logs.md) | fixed | With logs over 80% full, a leader that no gateway reaches never hands over |
| [r6-core-04-health-before-catch-up](bugs/r6-core-04-health-before-catch-up.md) | fixed | An operator's `/health` is 200 before it has caught up |
| [r6-core-lead-01-leader-counts-excluded-gateway](bugs/r6-core-lead-01-leader-counts-excluded-gateway.md) | fixed | A leader that reaches only an excluded gateway keeps its role |
| [r6-core-lead-03-uncommitted-feed-position](bugs/r6-core-lead-03-uncommitted-feed-position.md) | fixed | A gateway witnesses the uncommitted position of an empty feed frame |
| [r6-core-lead-04-json-watermark-is-a-witness](bugs/r6-core-lead-04-json-watermark-is-a-witness.md) | fixed | A gateway without `witness-v1` is a witness if `watermark.json` remains |
| [r6-core-lead-05-empty-gateway-is-a-witness](bugs/r6-core-lead-05-empty-gateway-is-a-witness.md) | fixed | A gateway with an empty disk becomes a witness through any old frame |
| [r6-core-lead-06-paused-leader-readmits-dead-gateway](bugs/r6-core-lead-06-paused-leader-readmits-dead-gateway.md) | fixed | A leader that was paused readmits a dead gateway |
| [r6-core-lead-07-successor-lacks-a-majority](bugs/r6-core-lead-07-successor-lacks-a-majority.md) | fixed | A follower that reaches only the leader is chosen as the successor |
| [r6-core-lead-08-adoption-awaits-skipped-snapshot](bugs/r6-core-lead-08-adoption-awaits-skipped-snapshot.md) | fixed | An adoption waits 120 s for a snapshot that blue has skipped |
| [r6-core-lead-10-slow-transfer-with-a-long-timeout](bugs/r6-core-lead-10-slow-transfer-with-a-long-timeout.md) | refuted | With a long election timeout, a transfer for reach outlasts a gateway's lease |
| [r6-engine-01-leverage-cache](bugs/r6-engine-01-leverage-cache.md) | fixed | A stale margin cache lets an order fill, and the operators diverge |
| [r6-engine-02-deferred-stop-drains-cross-cash](bugs/r6-engine-02-deferred-stop-drains-cross-cash.md) | fixed | A stop that cannot trade drains cross cash into an isolated position |
| [r6-engine-03-closing-order-escapes-position-limit](bugs/r6-engine-03-closing-order-escapes-position-limit.md) | fixed | A resting closing order opens a position of 100 times the position limit |
| [r6-engine-04-mass-cancel-keeps-isolated-margin](bugs/r6-engine-04-mass-cancel-keeps-isolated-margin.md) | fixed | A mass cancel leaves the margin of isolated orders in the position |
| [r6-engine-05-deferred-stops-delay-other-stops](bugs/r6-engine-05-deferred-stops-delay-other-stops.md) | fixed | One account's stops delay another's stop-loss until its liquidation |
| [r6-engine-lead-04-cancelled-order-evicts-replacement](bugs/r6-engine-lead-04-cancelled-order-evicts-replacement.md) | fixed | A cancelled take-profit makes the engine cancel its replacement |
| [r6-engine-lead-05-isolated-market-ignores-order-limit](bugs/r6-engine-lead-05-isolated-market-ignores-order-limit.md) | fixed | A change of the open-order limit never reaches isolated markets |
| [r6-engine-lead-06-haircut-of-hedged-isolated-account](bugs/r6-engine-lead-06-haircut-of-hedged-isolated-account.md) | fixed | A haircut cuts an isolated gain that a loss elsewhere offsets |
| [r6-engine-lead-07-relisted-market-keeps-last-price](bugs/r6-engine-lead-07-relisted-market-keeps-last-price.md) | fixed | A relisted market keeps its last price |
| [r6-engine-lead-09-return-forgets-transfer-ids](bugs/r6-engine-lead-09-return-forgets-transfer-ids.md) | fixed | A return to earlier rules forgets transfer ids |
| [r6-engine4-01-ended-claim-erases-paid-draws](bugs/r6-engine4-01-ended-claim-erases-paid-draws.md) | fixed | The end of a hedger's apparent deficit erases a market's paid draws |
| [r6-engine5-01-return-exposes-order-collateral](bugs/r6-engine5-01-return-exposes-order-collateral.md) | fixed | A return to rules version 5 lets a gap take an order's collateral |
| [r6-engine5-02-refrozen-market-ends-scan-pause](bugs/r6-engine5-02-refrozen-market-ends-scan-pause.md) | fixed | Halting a reopened market ends the protection after an outage |
| [r6-engine5-03-cancel-only-freezes-mixed-marks](bugs/r6-engine5-03-cancel-only-freezes-mixed-marks.md) | fixed | Cancel-only mode freezes a mix of prices if the markets were not open at the outage |
| [r6-feed-01-fills-overwrite-account-events](bugs/r6-feed-01-fills-overwrite-account-events.md) | fixed | The copies of the fills shorten the history of account events |
| [r6-fence3-01-fence-rejects-later-history](bugs/r6-fence3-01-fence-rejects-later-history.md) | fixed | The fence of a declaration rejects a later history |
| [r6-fence3-lead-04-late-vote-request-deposes-leader](bugs/r6-fence3-lead-04-late-vote-request-deposes-leader.md) | fixed | A late vote request deposes a working leader |
| [r6-final5-01-reopened-empty-market-keeps-old-reports](bugs/r6-final5-01-reopened-empty-market-keeps-old-reports.md) | fixed | A market without positions that reopens after an outage keeps its old reports |
| [r6-history-01-registry-closed-after-restore](bugs/r6-history-01-registry-closed-after-restore.md) | fixed | After the restore of a majority, the registry stayed closed |
| [r6-history-02-adoption-without-archive](bugs/r6-history-02-adoption-without-archive.md) | fixed | An adoption without a current archive stopped trading for 120 s |
| [r6-history-03-upgrade-with-an-archive-down](bugs/r6-history-03-upgrade-with-an-archive-down.md) | fixed | `upgrade run` with one of two archives down left every history read refused |
| [r6-history-list-stops-at-a-gap](bugs/r6-history-list-stops-at-a-gap.md) | fixed | A history list without a period stops at a gap without a mark |
| [r6-ids-01-replay-withdraws-twice-at-handoff](bugs/r6-ids-01-replay-withdraws-twice-at-handoff.md) | fixed | A replayed withdrawal without an id debits twice across a handoff |
| [r6-ids-02-executed-transfer-is-rejected-after-return](bugs/r6-ids-02-executed-transfer-is-rejected-after-return.md) | fixed | After a return to rules version 5, the repeat of an executed owner transfer is rejected |
| [r6-ids-03-reload-hides-pending-request](bugs/r6-ids-03-reload-hides-pending-request.md) | fixed | With a second tab open, a reload hides a pending request |
| [r6-ids-04-resent-cancel-gets-timestamp-error](bugs/r6-ids-04-resent-cancel-gets-timestamp-error.md) | fixed | A resent cancel gets -1021 although it succeeded |
| [r6-ids-05-watched-position-survives-liquidation](bugs/r6-ids-05-watched-position-survives-liquidation.md) | fixed | CCXT's `watchPositions` keeps a position that a liquidation has closed |
| [r6-ids-lead-paused-withdrawal-is-stale](bugs/r6-ids-lead-paused-withdrawal-is-stale.md) | fixed | "Send again" cannot execute a paused withdrawal |
| [r6-isolated-added-margin-survives-flip](bugs/r6-isolated-added-margin-survives-flip.md) | fixed | Added margin stays after a flip, and the new position loses it |
| [r6-isolated-halted-market-ends-stops](bugs/r6-isolated-halted-market-ends-stops.md) | fixed | A halted market ends an account's isolated stops in other markets |
| [r6-k01-release-before-gateway-sync](bugs/r6-k01-release-before-gateway-sync.md) | fixed | Results leave before the gateway's sync |
| [r6-k02-readmission-record-rolled-back](bugs/r6-k02-readmission-record-rolled-back.md) | fixed | A rolled-back readmission record hides an old operator disk |
| [r6-k03-confirm-journal-pays-twice](bugs/r6-k03-confirm-journal-pays-twice.md) | fixed | `registry --confirm-journal` let a claim be paid twice |
| [r6-k05-winner-shifts-its-haircut](bugs/r6-k05-winner-shifts-its-haircut.md) | fixed | A gap's winner shifts its haircut to the other winners by one trade |
| [r6-k06-haircut-in-another-market](bugs/r6-k06-haircut-in-another-market.md) | fixed | A gain in another market is cut while half of the fund remains |
| [r6-k08-lost-owner-cannot-deposit](bugs/r6-k08-lost-owner-cannot-deposit.md) | fixed | An owner whose first funding was lost could never deposit again |
| [r6-k09-one-archive-releases-the-log](bugs/r6-k09-one-archive-releases-the-log.md) | fixed | One archive releases the operators' log |
| [r6-k10-no-source-restores](bugs/r6-k10-no-source-restores.md) | fixed | Nothing restores while the archive lags a registered checkpoint |
| [r6-k12-silent-gateway-lets-orders-trade](bugs/r6-k12-silent-gateway-lets-orders-trade.md) | fixed | Orders trade for 5 s after their gateway loses power |
| [r6-k18-archive-serves-replaced-entries](bugs/r6-k18-archive-serves-replaced-entries.md) | fixed | An archive serves rolled-back entries |
| [r6-k19-registry-reads-from-old-disks](bugs/r6-k19-registry-reads-from-old-disks.md) | fixed | The registry answered reads from old disks |
| [r6-k20-gap-although-another-operator-has-the-events](bugs/r6-k20-gap-although-another-operator-has-the-events.md) | fixed | A feed has a gap although another operator has the events |
| [r6-k23-ticker-covers-less](bugs/r6-k23-ticker-covers-less.md) | fixed | The 24-hour ticker covers less than a day without a mark |
| [r6-k25-clock-step-blocks-the-book](bugs/r6-k25-clock-step-blocks-the-book.md) | fixed | An unconfirmed clock step blocks the book |
| [r6-k27-cut-off-operator-raises-critical-alarm](bugs/r6-k27-cut-off-operator-raises-critical-alarm.md) | fixed | A cut-off operator raises the critical alarm of a false checkpoint |
| [r6-k38-replica-has-subject-of-mirror](bugs/r6-k38-replica-has-subject-of-mirror.md) | fixed | An upgrade from b9a7f895 could stop settlement on a shared registry host |
| [r6-k39-descriptor-limit-leaves-clients-waiting](bugs/r6-k39-descriptor-limit-leaves-clients-waiting.md) | fixed | At a gateway's limit of open files, new clients wait without an answer |
| [r6-k45-trader-blocks-return-to-rules-4](bugs/r6-k45-trader-blocks-return-to-rules-4.md) | fixed | Any trader can block a return to rules version 4 |
| [r6-k53-unauthenticated-confirmations](bugs/r6-k53-unauthenticated-confirmations.md) | fixed | `move-node` and `declare-lost` trust the status port |
| [r6-k57-one-owner-exhausts-account-ids](bugs/r6-k57-one-owner-exhausts-account-ids.md) | refuted | One funded owner can use up the account ids |
| [r6-k58-min-id-takes-the-last-key-id](bugs/r6-k58-min-id-takes-the-last-key-id.md) | fixed | A client's `minId` could take the last key id |
| [r6-k61-benchmark-excuses-every-fault](bugs/r6-k61-benchmark-excuses-every-fault.md) | fixed | The benchmark's checks of P8 and P9 excused every fault |
| [r6-k67-model-lacks-gateway-rollbacks](bugs/r6-k67-model-lacks-gateway-rollbacks.md) | fixed | The recovery model has no rollbacks of gateways |
| [r6-k69-breached-accounts-not-liquidated](bugs/r6-k69-breached-accounts-not-liquidated.md) | refuted | One update breached 62,560 accounts, and 62,550 were liquidated |
| [r6-last4-01-stalled-reads-delay-pipelined-cancel](bugs/r6-last4-01-stalled-reads-delay-pipelined-cancel.md) | fixed | Stalled reads delay a pipelined cancel by 500 ms each |
| [r6-last4-02-repeated-install-disables-first-log](bugs/r6-last4-02-repeated-install-disables-first-log.md) | fixed | A second `host install` disables the steps that create a first log |
| [r6-late-01-second-restore-breaks-surviving-keys](bugs/r6-late-01-second-restore-breaks-surviving-keys.md) | fixed | A restore that was corrected from the archive broke keys that the archive held |
| [r6-late-02-retention-refuses-withdrawal-history](bugs/r6-late-02-retention-refuses-withdrawal-history.md) | fixed | With a retention, a withdrawal history with `endTime` was always refused |
| [r6-late-03-waiver-pays-claim-twice](bugs/r6-late-03-waiver-pays-claim-twice.md) | fixed | After the restore of a majority, a registry on an old disk pays a claim twice |
| [r6-launcher-port-ranges-run-out](bugs/r6-launcher-port-ranges-run-out.md) | fixed | One process uses up all port ranges |
| [r6-ledger-01-sub-account-takes-funded-id](bugs/r6-ledger-01-sub-account-takes-funded-id.md) | fixed | A stranger's sub-account took the id of a funded wallet |
| [r6-ledger-02-high-id-stops-owner-keys](bugs/r6-ledger-02-high-id-stops-owner-keys.md) | fixed | One high id ended sub-accounts or key creation for every owner key |
| [r6-ledger-04-zero-owner-key](bugs/r6-ledger-04-zero-owner-key.md) | fixed | An owner key of small order needed no private key |
| [r6-ledger-05-deposit-credited-without-receipt](bugs/r6-ledger-05-deposit-credited-without-receipt.md) | fixed | A deposit was credited although no operator had stored its receipt |
| [r6-ledger-06-key-change-blocks-journal-return](bugs/r6-ledger-06-key-change-blocks-journal-return.md) | fixed | A key change took the number of a lost deposit, which could then never return |
| [r6-ledger-07-archive-clock-step-hides-new-history](bugs/r6-ledger-07-archive-clock-step-hides-new-history.md) | fixed | A brief clock step hides an archive's later history |
| [r6-ledger-08-retention-makes-empty-lists-errors](bugs/r6-ledger-08-retention-makes-empty-lists-errors.md) | fixed | With a retention, an empty list is an error although nothing has expired |
| [r6-ledger-09-funding-repeat-refused-by-export-key](bugs/r6-ledger-09-funding-repeat-refused-by-export-key.md) | fixed | The repetition that `wallet --fund --export-key` asked for was refused |
| [r6-ledger-10-rebuilt-registry-starts-new-journal](bugs/r6-ledger-10-rebuilt-registry-starts-new-journal.md) | fixed | A rebuilt registry host started a second journal |
| [r6-ledger-11-stalled-leader-disk-stops-registry](bugs/r6-ledger-11-stalled-leader-disk-stops-registry.md) | fixed | A stalled disk at the registry's leader stopped transfers for 20 s |
| [r6-ledger-lead-03-claims-wait-for-lost-leaves](bugs/r6-ledger-lead-03-claims-wait-for-lost-leaves.md) | fixed | Claims waited an epoch after the operators had returned a journal |
| [r6-ledger-lead-06-no-snapshot-for-the-first-range](bugs/r6-ledger-lead-06-no-snapshot-for-the-first-range.md) | refuted | An archive asks for no snapshot if its log starts at position 1 |
| [r6-ledger-lead-07-one-gap-uses-up-the-comparison](bugs/r6-ledger-lead-07-one-gap-uses-up-the-comparison.md) | fixed | A read reported a gap although the other archive had the rows |
| [r6-manifest-with-crlf](bugs/r6-manifest-with-crlf.md) | fixed | A manifest with CRLF line endings gets a misleading error |
| [r6-manual-contradictions](bugs/r6-manual-contradictions.md) | fixed | The manual contradicted itself in 16 places |
| [r6-money3-01-deferred-hedge-draws-fund-without-gap](bugs/r6-money3-01-deferred-hedge-draws-fund-without-gap.md) | fixed | A deferred liquidation of a hedge draws the fund without a gap |
| [r6-money3-02-held-reserve-pays-beyond-cap](bugs/r6-money3-02-held-reserve-pays-beyond-cap.md) | fixed | The cover of a deficit that never existed pays the halted market's gap |
| [r6-operations-01-rejected-revocation-applied-by-restore](bugs/r6-operations-01-rejected-revocation-applied-by-restore.md) | fixed | A rejected `admin revoke-key` takes effect at a restore |
| [r6-operations-02-second-removal-leaves-one-gateway](bugs/r6-operations-02-second-removal-leaves-one-gateway.md) | fixed | A second `remove-gateway` leaves one gateway |
| [r6-operations-03-repeated-add-gateway-adds-two](bugs/r6-operations-03-repeated-add-gateway-adds-two.md) | fixed | Repeating an interrupted `add-gateway` can add a second gateway |
| [r6-operations-03-repeated-upgrade-adds-a-cluster](bugs/r6-operations-03-repeated-upgrade-adds-a-cluster.md) | fixed | Repeating an interrupted upgrade adds a further cluster |
| [r6-operations-04-restore-runbook-cannot-retire](bugs/r6-operations-04-restore-runbook-cannot-retire.md) | fixed | The restore procedure fails while the previous cluster is not retired |
| [r6-operations-05-remove-archive-ignores-sites](bugs/r6-operations-05-remove-archive-ignores-sites.md) | fixed | `remove-archive` ignores the sites |
| [r6-operations-06-outdated-bundle-reverts-settings](bugs/r6-operations-06-outdated-bundle-reverts-settings.md) | fixed | `host install` accepts an outdated bundle, and reverts `settings.toml` |
| [r6-operations-07-going-back-awaits-removed-gateway](bugs/r6-operations-07-going-back-awaits-removed-gateway.md) | fixed | An earlier release waits for a removed gateway |
| [r6-operations-08-restore-revives-keys-of-revoked-key](bugs/r6-operations-08-restore-revives-keys-of-revoked-key.md) | fixed | A restore revives the keys that a revoked key created |
| [r6-operations-09-move-node-stops-every-gateway](bugs/r6-operations-09-move-node-stops-every-gateway.md) | fixed | `move-node` stops every gateway |
| [r6-operations-10-standby-disables-site-check](bugs/r6-operations-10-standby-disables-site-check.md) | fixed | A standby cluster disables the check of the sites |
| [r6-operations-11-restore-accepts-abandoned-history](bugs/r6-operations-11-restore-accepts-abandoned-history.md) | fixed | `restore` accepts a backup of an abandoned history |
| [r6-ops-01-restore-reissues-key-ids](bugs/r6-ops-01-restore-reissues-key-ids.md) | fixed | After a restore, one trader's secret opened another's account |
| [r6-ops-02-return-resets-insurance-cap](bugs/r6-ops-02-return-resets-insurance-cap.md) | fixed | A return to rules version 4 resets the insurance cap |
| [r6-ops-04-restore-on-hosts-revives-revoked-key](bugs/r6-ops-04-restore-on-hosts-revives-revoked-key.md) | fixed | On separate hosts, a restore revives a revoked key |
| [r6-ops-05-upgrade-leaves-mirror-running](bugs/r6-ops-05-upgrade-leaves-mirror-running.md) | fixed | `cluster down` left the registry's mirror of b9a7f895 running |
| [r6-ops-06-no-restart-after-going-back](bugs/r6-ops-06-no-restart-after-going-back.md) | fixed | After going back on one machine, `cluster up` starts the wrong release |
| [r6-ops-07-rebuilt-administrator-loses-move](bugs/r6-ops-07-rebuilt-administrator-loses-move.md) | fixed | Rebuilding the administrator's directory undoes the end of a move |
| [r6-ops-09-restore-keeps-history-id](bugs/r6-ops-09-restore-keeps-history-id.md) | fixed | `restore --history-id` with the present id lost orders under an unchanged id |
| [r6-ops2-01-declared-server-returns](bugs/r6-ops2-01-declared-server-returns.md) | fixed | A server that was declared lost returns, and erases later orders |
| [r6-ops2-02-installer-never-restarts-single-registry](bugs/r6-ops2-02-installer-never-restarts-single-registry.md) | fixed | On separate hosts, the upgrade from 0.1.0 could not be completed |
| [r6-ops2-03-finished-move-blocks-restarts](bugs/r6-ops2-03-finished-move-blocks-restarts.md) | fixed | After a finished move, the restart check refuses on the other hosts |
| [r6-ops2-04-interrupted-restore-cannot-be-repeated](bugs/r6-ops2-04-interrupted-restore-cannot-be-repeated.md) | fixed | An interrupted restore could not be repeated |
| [r6-ops3-01-move-counts-leaderless-operator](bugs/r6-ops3-01-move-counts-leaderless-operator.md) | fixed | `move-node` counts an operator that is cut off from its peers |
| [r6-ops3-02-lost-site-blocks-retirement](bugs/r6-ops3-02-lost-site-blocks-retirement.md) | fixed | After the loss of a site, the old cluster cannot be retired |
| [r6-ops3-03-declared-archives-block-retirement](bugs/r6-ops3-03-declared-archives-block-retirement.md) | fixed | `upgrade retire` waits for archives that are declared lost |
| [r6-ops3-04-move-breaks-shared-host](bugs/r6-ops3-04-move-breaks-shared-host.md) | fixed | A move breaks `cluster up` and `doctor` on the old host |
| [r6-ops3-lead-alarm-claims-shortage-of-space](bugs/r6-ops3-lead-alarm-claims-shortage-of-space.md) | fixed | The alarm about a second archive claims a shortage of space |
| [r6-ops3-lead-copied-directory-creates-a-voter](bugs/r6-ops3-lead-copied-directory-creates-a-voter.md) | fixed | A copy of a host directory from before the installation gets a first log |
| [r6-ops3-lead-early-key-backup-creates-a-voter](bugs/r6-ops3-lead-early-key-backup-creates-a-voter.md) | fixed | A backup of keys from before the first installation makes a rebuilt host a voter |
| [r6-ops3-lead-partitioned-operator-blames-archives](bugs/r6-ops3-lead-partitioned-operator-blames-archives.md) | fixed | A partitioned operator advises declaring the archives lost |
| [r6-ops3-lead-removal-accepts-lagging-archive](bugs/r6-ops3-lead-removal-accepts-lagging-archive.md) | fixed | `remove-archive` accepts a remaining archive that lags |
| [r6-ops5-01-flipped-watermark-keeps-archives-lost](bugs/r6-ops5-01-flipped-watermark-keeps-archives-lost.md) | fixed | A changed digit in `archive-expected` keeps the archives declared lost |
| [r6-page-01-double-click](bugs/r6-page-01-double-click.md) | fixed | A double click acts twice |
| [r6-page-02-number-fields](bugs/r6-page-02-number-fields.md) | fixed | A number field sends another number |
| [r6-page-03-form-of-another-market](bugs/r6-page-03-form-of-another-market.md) | fixed | A form's values go to another market |
| [r6-page-04-exit-opens-position](bugs/r6-page-04-exit-opens-position.md) | fixed | A default take-profit opens a position |
| [r6-page-05-unsaved-key](bugs/r6-page-05-unsaved-key.md) | fixed | An account opens with a key that was never saved |
| [r6-page-06-old-request-executes](bugs/r6-page-06-old-request-executes.md) | fixed | A stored request executes much later |
| [r6-page-07-wrong-outcomes](bugs/r6-page-07-wrong-outcomes.md) | fixed | Notices misstate outcomes |
| [r6-page-08-missing-figures](bugs/r6-page-08-missing-figures.md) | fixed | Funds and history omit what explains the balance |
| [r6-record-02-order-read-returns-older-order](bugs/r6-record-02-order-read-returns-older-order.md) | fixed | An order read returns an older order from a cache |
| [r6-record-03-capital-history-hides-gap](bugs/r6-record-03-capital-history-hides-gap.md) | fixed | The deposit and withdrawal histories omit rows at a gap |
| [r6-record-04-stale-nonce-executes-later](bugs/r6-record-04-stale-nonce-executes-later.md) | fixed | A request that got `STALE_NONCE` executes later |
| [r6-record-05-filled-order-does-not-exist](bugs/r6-record-05-filled-order-does-not-exist.md) | fixed | A filled order "does not exist" while only an archive with a new disk runs |
| [r6-record-06-registered-checkpoint-never-returns](bugs/r6-record-06-registered-checkpoint-never-returns.md) | fixed | A registered checkpoint was lost for good in a rollback just after it |
| [r6-record-07-leader-change-delays-timers](bugs/r6-record-07-leader-change-delays-timers.md) | fixed | Each change of leader delays every timer |
| [r6-record-lead-01-disconnect-refuses-orders-at-distant-sites](bugs/r6-record-lead-01-disconnect-refuses-orders-at-distant-sites.md) | fixed | Between distant sites, a disconnect makes a gateway refuse others' orders |
| [r6-record-lead-04-unconfirmed-step-drops-funding](bugs/r6-record-lead-04-unconfirmed-step-drops-funding.md) | fixed | A clock step that is undone removes one funding |
| [r6-record2-01-lagging-operator-blocks-recovery](bugs/r6-record2-01-lagging-operator-blocks-recovery.md) | fixed | A lagging operator blocks a recovery while a gateway is excluded |
| [r6-record2-02-one-fast-clock-sets-latest](bugs/r6-record2-02-one-fast-clock-sets-latest.md) | fixed | With one operator down, one fast clock stops good-till-date orders and owners' withdrawals |
| [r6-record2-03-logged-hashes-end-runs](bugs/r6-record2-03-logged-hashes-end-runs.md) | fixed | Logged hashes end each run of batches |
| [r6-record2-lead-03-operator-without-state-blocks-recovery](bugs/r6-record2-lead-03-operator-without-state-blocks-recovery.md) | fixed | An operator without a state blocks a recovery while a gateway is excluded |
| [r6-record3-01-gateway-json-bit-stops-trading](bugs/r6-record3-01-gateway-json-bit-stops-trading.md) | fixed | One changed bit in a gateway's `watermark.json` stopped the exchange |
| [r6-record3-02-damaged-revoked-keys](bugs/r6-record3-02-damaged-revoked-keys.md) | fixed | Damage to a gateway's `revoked-keys` revokes valid keys at a restore |
| [r6-record3-04-restore-across-upgrade-reissues-secret](bugs/r6-record3-04-restore-across-upgrade-reissues-secret.md) | fixed | A restore across an upgrade gives a lost secret to another firm |
| [r6-record3-05-restore-ends-owners-key-creation](bugs/r6-record3-05-restore-ends-owners-key-creation.md) | fixed | After a restore, owner keys can create no key or sub-account |
| [r6-record3-07-stop-ends-outage-grace](bugs/r6-record3-07-stop-ends-outage-grace.md) | fixed | Other traders' stops get a solvent account liquidated within the grace period |
| [r6-record5-01-registry-replica-never-ready](bugs/r6-record5-01-registry-replica-never-ready.md) | fixed | A registry replica stays unready while deposits keep arriving |
| [r6-record5-02-registry-follower-rejects-every-leader](bugs/r6-record5-02-registry-follower-rejects-every-leader.md) | fixed | A registry follower votes for a leader whose entries it rejects |
| [r6-recovery-01-restore-drops-waived-fill](bugs/r6-recovery-01-restore-drops-waived-fill.md) | fixed | A restore from an operator changes fills after the last checkpoint |
| [r6-reference-rereads-the-grace-period](bugs/r6-reference-rereads-the-grace-period.md) | fixed | The reference engine compares a silence with a later grace period |
| [r6-reference-trims-without-a-match](bugs/r6-reference-trims-without-a-match.md) | fixed | The reference engine trims a position that the engine leaves |
| [r6-registry-empty-replica-elects-old-journal](bugs/r6-registry-empty-replica-elects-old-journal.md) | fixed | A replica with an empty disk elects a leader with an old journal |
| [r6-registry2-01-abandoned-snapshot-replaces-journal](bugs/r6-registry2-01-abandoned-snapshot-replaces-journal.md) | fixed | The snapshot of an abandoned journal replaced the confirmed one |
| [r6-registry2-02-incomplete-snapshot-erases-journal](bugs/r6-registry2-02-incomplete-snapshot-erases-journal.md) | fixed | An incomplete snapshot erased the registry's intact old journal |
| [r6-registry2-03-stale-state-orphans-owner](bugs/r6-registry2-03-stale-state-orphans-owner.md) | fixed | `registry --accept-loss` took an old backup as the current state |
| [r6-removed-gateway-keeps-its-clock](bugs/r6-removed-gateway-keeps-its-clock.md) | fixed | The clock of a removed gateway still decides between two operators' clocks |
| [r6-reports-01-close-position-stop-leaves-position](bugs/r6-reports-01-close-position-stop-leaves-position.md) | fixed | A `closePosition` stop with a fill no longer closes the whole position |
| [r6-reports-02-isolated-funding-omits-position](bugs/r6-reports-02-isolated-funding-omits-position.md) | fixed | The user data stream omits an isolated position that pays funding |
| [r6-reports-04-margin-mode-rejected-after-mass-cancel](bugs/r6-reports-04-margin-mode-rejected-after-mass-cancel.md) | fixed | A change of the margin mode is rejected for orders that are already cancelled |
| [r6-reports-05-edited-shard-count-ignored](bugs/r6-reports-05-edited-shard-count-ignored.md) | fixed | A gateway ignores an edited `shard_count` |
| [r6-reports-06-no-rebate-against-liquidation](bugs/r6-reports-06-no-rebate-against-liquidation.md) | fixed | A maker gets no rebate for a fill against a liquidation |
| [r6-restore-01-rules-5-ignore-an-owners-client-id](bugs/r6-restore-01-rules-5-ignore-an-owners-client-id.md) | fixed | Under rules version 5, an owner key's `clientTranId` is ignored |
| [r6-restore-02-restore-replays-irreproducible-results](bugs/r6-restore-02-restore-replays-irreproducible-results.md) | fixed | `restore` refuses a sound source after a result that no build reproduces |
| [r6-restore-03-restore-hangs-on-looping-input](bugs/r6-restore-03-restore-hangs-on-looping-input.md) | fixed | `restore` hangs on another log that ends with a looping input |
| [r6-restore-04-rejected-batch-revokes-key](bugs/r6-restore-04-rejected-batch-revokes-key.md) | fixed | A restore applies the revocation of a rejected batch |
| [r6-restore-05-tools-succeed-without-a-result](bugs/r6-restore-05-tools-succeed-without-a-result.md) | fixed | `diff`, `replay --trace` and `backup` exit with 0 without having done their job |
| [r6-restore-06-failed-revocation-keeps-its-record](bugs/r6-restore-06-failed-revocation-keeps-its-record.md) | fixed | `admin revoke-key` keeps its record after a failure |
| [r6-restore-07-third-restore-loses-key-ranges](bugs/r6-restore-07-third-restore-loses-key-ranges.md) | fixed | A restore from an abandoned history loses that history's key ranges |
| [r6-restore-08-revoked-key-is-listed](bugs/r6-restore-08-revoked-key-is-listed.md) | fixed | After a restore, a revoked key is listed as valid |
| [r6-restore-09-status-prints-epoch-0](bugs/r6-restore-09-status-prints-epoch-0.md) | fixed | `upgrade status` prints `epoch=0` once the old cluster is retired |
| [r6-restore-lead-removal-ignores-saved-fills](bugs/r6-restore-lead-removal-ignores-saved-fills.md) | fixed | `remove-archive` can remove the only archive with saved fills or with the snapshot after a hole |
| [r6-restore-leads](bugs/r6-restore-leads.md) | refuted | Leads about restores and returns that needed no change of code |
| [r6-review-04-timeout-counts-as-a-stop](bugs/r6-review-04-timeout-counts-as-a-stop.md) | fixed | A timeout ends two safety checks |
| [r6-review-13-manifest-version-before-revocation](bugs/r6-review-13-manifest-version-before-revocation.md) | fixed | A registry replica reported a manifest before it applied its revocations |
| [r6-review-13-reject-input-exit-code](bugs/r6-review-13-reject-input-exit-code.md) | fixed | `reject-input` exits with 0 without a majority |
| [r6-review-13-restart-check-only-for-operators](bugs/r6-review-13-restart-check-only-for-operators.md) | fixed | The installer restarts a registry replica that the majority needs |
| [r6-review-13-revoked-keys-are-unbounded](bugs/r6-review-13-revoked-keys-are-unbounded.md) | fixed | The lists of revoked keys had no practical bound |
| [r6-review-13-silent-provider-fallback](bugs/r6-review-13-silent-provider-fallback.md) | fixed | The slower Ed25519 provider is used without a message |
| [r6-rules-01-halted-short-moves-cash-to-isolated](bugs/r6-rules-01-halted-short-moves-cash-to-isolated.md) | fixed | During a halt, a short moves its cash to an isolated position |
| [r6-rules-02-position-limit-ends-stop-loss](bugs/r6-rules-02-position-limit-ends-stop-loss.md) | fixed | The position limit ends the stop-loss of a short that was opened within it |
| [r6-rules-03-stop-drains-cross-cash-beside-an-order](bugs/r6-rules-03-stop-drains-cross-cash-beside-an-order.md) | fixed | Beside a resting bid, a stop drains cross cash into an isolated position |
| [r6-rules-04-cancel-during-stale-index-keeps-margin](bugs/r6-rules-04-cancel-during-stale-index-keeps-margin.md) | fixed | An isolated order that is cancelled at a stale index loses its margin in the next gap |
| [r6-rules2-01-halted-position-moves-deficit-to-other-market](bugs/r6-rules2-01-halted-position-moves-deficit-to-other-market.md) | fixed | A halted position moves a gap's deficit to the halted market |
| [r6-rules2-02-awaited-haircut-lets-winner-shift-gain](bugs/r6-rules2-02-awaited-haircut-lets-winner-shift-gain.md) | fixed | A small halted position delays a winner's whole haircut |
| [r6-rules2-03-halt-gives-deficit-without-gap](bugs/r6-rules2-03-halt-gives-deficit-without-gap.md) | fixed | During a halt, one owner of opposite hedges gains from a move without a gap |
| [r6-rules2-04-stop-fires-while-gateway-is-silent](bugs/r6-rules2-04-stop-fires-while-gateway-is-silent.md) | fixed | A stop with cancel-on-disconnect fires while its gateway is silent |
| [r6-rules2-05-resumed-gateway-counts-as-silent](bugs/r6-rules2-05-resumed-gateway-counts-as-silent.md) | fixed | A gateway's first order after a pause cancels its own makers' orders |
| [r6-rules2-lead-03-queued-price-survives-halt](bugs/r6-rules2-lead-03-queued-price-survives-halt.md) | fixed | A queued price fires stops after a halt |
| [r6-rules2-lead-08-old-excess-survives-upgrade](bugs/r6-rules2-lead-08-old-excess-survives-upgrade.md) | fixed | After an upgrade, the winners of an old gap's market pay for a new gap |
| [r6-sdk-book-callback-misses-failure](bugs/r6-sdk-book-callback-misses-failure.md) | fixed | A `watchBook` callback is not told when its market data session fails |
| [r6-sessions-03-revoked-key-spends-input-budget](bugs/r6-sessions-03-revoked-key-spends-input-budget.md) | fixed | A revoked key's connections spent its firm's input budget |
| [r6-sessions-04-new-account-takes-funded-wallet](bugs/r6-sessions-04-new-account-takes-funded-wallet.md) | fixed | `admin create-account` took the id of a funded wallet |
| [r6-sessions-06-revoked-key-closes-connections](bugs/r6-sessions-06-revoked-key-closes-connections.md) | fixed | A revoked key's refused logins closed another owner's connections |
| [r6-sessions-revoked-keys-use-up-the-quota](bugs/r6-sessions-revoked-keys-use-up-the-quota.md) | fixed | An owner key can create only 256 keys in its lifetime |
| [r6-stale-02-deficit-stays-uncovered-during-halt](bugs/r6-stale-02-deficit-stays-uncovered-during-halt.md) | fixed | A deficit stays uncovered while its account has a position in a halted market |
| [r6-stress-01-idle-keys-multiply-events](bugs/r6-stress-01-idle-keys-multiply-events.md) | fixed | One owner's keys multiplied its events on the thread of all REST calls |
| [r6-stress-02-owners-take-all-web-sessions](bugs/r6-stress-02-owners-take-all-web-sessions.md) | fixed | Four owners took all web sessions of a gateway |
| [r6-stress-03-empty-quote-rejected](bugs/r6-stress-03-empty-quote-rejected.md) | fixed | Another maker's cancels make an empty mass quote fail |
| [r6-stress-04-backup-blocks-deposits](bugs/r6-stress-04-backup-blocks-deposits.md) | fixed | A registry backup to a slow volume stopped all transfers |
| [r6-stress-05-risk-limits-missing-from-reads](bugs/r6-stress-05-risk-limits-missing-from-reads.md) | fixed | Revoked keys hide a live key's risk limits |
| [r6-stress-lead-3-batches-hold-the-web-thread](bugs/r6-stress-lead-3-batches-hold-the-web-thread.md) | fixed | Calls far above the rate limit delayed other traders' REST cancels |
| [r6-tools3-01-pending-change-blocks-upgrade](bugs/r6-tools3-01-pending-change-blocks-upgrade.md) | fixed | A refused repetition of `add-gateway` blocks the upgrade for good |
| [r6-tools3-02-no-warning-on-separate-hosts](bugs/r6-tools3-02-no-warning-on-separate-hosts.md) | fixed | After going back, a restore does not warn that the earlier release cannot start |
| [r6-tools3-02-restore-after-going-back-cannot-start](bugs/r6-tools3-02-restore-after-going-back-cannot-start.md) | fixed | After going back and a restore, `cluster up` fails |
| [r6-tools3-03-stale-upgrade-record-skips-next-upgrade](bugs/r6-tools3-03-stale-upgrade-record-skips-next-upgrade.md) | fixed | After an interrupted `upgrade run`, `upgrade start` creates no cluster |
| [r6-tools3-lead-continued-addition-ignores-options](bugs/r6-tools3-lead-continued-addition-ignores-options.md) | fixed | A continued `add-gateway` ignores another `--shards` or `--site` |
| [r6-tools3-lead-removed-archive-stays-suspended](bugs/r6-tools3-lead-removed-archive-stays-suspended.md) | fixed | An archive that is removed during its move stays suspended |
| [r6-tools3-lead-repeated-init-deletes-later-keys](bugs/r6-tools3-lead-repeated-init-deletes-later-keys.md) | fixed | The repetition of an interrupted `init` deletes keys that it did not generate |
| [r6-tools3-lead-retirement-forgets-interrupted-upgrade](bugs/r6-tools3-lead-retirement-forgets-interrupted-upgrade.md) | fixed | `upgrade retire` of any cluster forgets an interrupted upgrade |
| [r6-tools5-01-keygen-before-key-restore-creates-a-voter](bugs/r6-tools5-01-keygen-before-key-restore-creates-a-voter.md) | fixed | A replacement host that generates keys before it restores them votes with an empty log |
| [r6-tools5-02-retention-refuses-archive-removal](bugs/r6-tools5-02-retention-refuses-archive-removal.md) | fixed | With `retention_days`, `remove-archive` refuses because of an expired snapshot |
| [r6-user-01-watched-position](bugs/r6-user-01-watched-position.md) | fixed | CCXT's `watchPositions` keeps a wrong size |
| [r6-user-02-error-classes](bugs/r6-user-02-error-classes.md) | fixed | CCXT raises a generic error for common rejections |
| [r6-user-03-liquidation-missing-from-orders](bugs/r6-user-03-liquidation-missing-from-orders.md) | fixed | The order history omits liquidations |
| [r6-user-04-class-binance](bugs/r6-user-04-class-binance.md) | fixed | CCXT's class `binance` cannot load the markets |
| [r6-user-05-penalty-counted-twice](bugs/r6-user-05-penalty-counted-twice.md) | fixed | A liquidation penalty has two names |
| [r6-user-06-close-status](bugs/r6-user-06-close-status.md) | fixed | A restart closes streams as a normal closure |
| [r6-web2-02-renewed-withdrawal-executes-twice](bugs/r6-web2-02-renewed-withdrawal-executes-twice.md) | fixed | "Send again" withdraws twice after a crash of the browser |
| [r6-web2-03-page-leaves-its-only-working-gateway](bugs/r6-web2-03-page-leaves-its-only-working-gateway.md) | fixed | While the registry is down, the page leaves its only working gateway |
| [r6-web2-lead-alternating-pipeline-is-refused](bugs/r6-web2-lead-alternating-pipeline-is-refused.md) | fixed | A pipeline that alternates reads and commands gets -1008 |
| [r6-web2-lead-watch-book-on-failed-session](bugs/r6-web2-lead-watch-book-on-failed-session.md) | fixed | `watchBook` on a failed session ends silently |
| [r6-web3-01-resent-cancel-of-stops-is-rejected](bugs/r6-web3-01-resent-cancel-of-stops-is-rejected.md) | fixed | The resend of an interrupted cancel of all stops is rejected |
| [r6-web3-02-cancel-all-fails-at-a-return](bugs/r6-web3-02-cancel-all-fails-at-a-return.md) | fixed | A cancel-all is refused after a return to rules version 5 |
| [r6-web3-03-pipeline-of-stop-cancels-is-refused](bugs/r6-web3-03-pipeline-of-stop-cancels-is-refused.md) | fixed | A long pipeline of cancels of all stops is refused |
| [engine-01-unchecked-replay-tail](bugs/engine-01-unchecked-replay-tail.md) | fixed | The check of a replay omits the last released outputs |
| [fifth-audit-02](bugs/fifth-audit-02-late-answer-with-stalled-majority.md) | fixed | A request waits over 1 s for its answer while a majority's disks are stalled |
| [fifth-sdk-05](bugs/fifth-sdk-05-partial-ticker-during-replay.md) | fixed | A restarted gateway serves a partial ticker while fills are replayed |
| [fifth-servers-01](bugs/fifth-servers-01-accept-loss-exceeds-mirror-body.md) | fixed | A very large loss cannot be accepted with a separate mirror |
| [fifth-time-02](bugs/fifth-time-02-expired-deferral-deadline.md) | fixed | A stop with an expired deferral deadline does not wait |
| [fourth-audit-01](bugs/fourth-audit-01-new-cluster-not-healthy.md) | open | New clusters do not become healthy in the long audit |
| [fourth-ops-02](bugs/fourth-ops-02-repeated-deposit-executes-twice.md) | fixed | A deposit that is repeated after an upgrade and an accepted loss executes again |
| [kb03](bugs/kb03-both-sides-of-a-gap.md) | open | One owner of a long and a short gains the insurance fund in a price gap |
| [kb05](bugs/kb05-reused-and-late-ids.md) | fixed | A reused client order id is taken for a retry, and a late retry for a new order |
| [kb07-cancel-symbol](bugs/kb07-cancel-symbol-key-without-read-scope.md) | fixed | A cancel can ignore its symbol |
| [kb08](bugs/kb08-orders-after-mass-cancel.md) | open | Mass-cancelled orders are still read, and other orders are rejected against them |
| [kb14-cut-in-upgrade-from-a-release](bugs/kb14-cut-in-upgrade-from-a-release.md) | fixed | A cut after `COMMIT` stops an upgrade from a released version |
| [kb15](bugs/kb15-handoff-on-starved-cpus.md) | open | Handoffs abort or pause for too long on a busy machine |
| [starved-leader-disconnects](bugs/starved-leader-disconnects.md) | fixed | Clients are disconnected while operators wait long for a CPU |
| [kb16](bugs/kb16-failover-with-raised-timeout.md) | fixed | A failover exceeds 300 ms while the election timeout is still raised |
| [kb17](bugs/kb17-refusals-under-capacity.md) | open | Orders under capacity are refused with a majority up |
| [kb18](bugs/kb18-false-no-majority.md) | open | Slow operators are reported as a lost majority |
| [kb20](bugs/kb20-engine-exception-stops-all-operators.md) | fixed | An exception in the engine stops every operator at every restart |
| [kb23-long-replay](bugs/kb23-long-replay.md) | open | An account's resume of over 131,072 events gets a gap although the operator holds them |
| [kb25](bugs/kb25-inputs-without-trader-signature.md) | open | Inputs carry no trader's signature |
| [kb27](bugs/kb27-restore-revives-revoked-keys.md) | fixed | A restore makes revoked keys valid again |
| [lead-stop-cancelled](bugs/lead-stop-cancelled-after-outage.md) | fixed | A stop order is cancelled with `MARGIN` after a gap in the prices |
| [new-clients-01](bugs/new-clients-01-order-goes-to-renamed-market.md) | fixed | A REST order goes to the wrong market after its symbol has moved |
| [new-web-05](bugs/new-web-05-pipelined-amends-refuse-later-calls.md) | fixed | Pipelined amends and algo cancels get later calls refused |
| [record-03-unanswered-login-takes-session](bugs/record-03-unanswered-login-takes-session.md) | open | A login without a reply can take the session |
| [review-02-false-claim-after-recovery](bugs/review-02-false-claim-after-recovery.md) | open | A gateway's false report of the announced generation retires an operator |
| [stall-five-operators](bugs/stall-five-operators.md) | open | With five operators, one load thread fell 40 to 49 s behind |
| [stall-reconnect-storm](bugs/stall-reconnect-storm.md) | open | Refusals and a late answer when most clients reconnect at once |
| [x6-silent-gateway](bugs/x6-silent-gateway.md) | fixed | Cancel-on-disconnect fires up to 5 s late after a gateway's death |
| [clients-01](bugs/clients-01-subscribe-corrupts-watched-book.md) | fixed | Subscribe beside watchBook loses events |
| [clients-02](bugs/clients-02-stream-confirmed-early.md) | fixed | A WebSocket stream misses its first events |
| [clients-03](bugs/clients-03-json-null-parameter.md) | fixed | A JSON null becomes the client order id "null" |
| [clients-04](bugs/clients-04-unread-output.md) | fixed | A connection that does not read exhausts a server's heap |
| [clients-05](bugs/clients-05-rejected-retry.md) | fixed | A web order executes after its retry was rejected |
| [clients-05-rejection-limit](bugs/clients-05-rejection-limit.md) | fixed | A rejection beyond an account's limit is remembered for only a minute |
| [clients-06](bugs/clients-06-lagging-follower-rejects-depth.md) | fixed | A lagging follower ends the depth subscriptions of a new market |
| [clients-06-web](bugs/clients-06-web-silent-stream-after-rejection.md) | fixed | A WebSocket stream stays open after its feed has ended |
| [clients-07](bugs/clients-07-watch-book-loops.md) | fixed | WatchBook loops on a quiet market |
| [clients-08](bugs/clients-08-cut-off-gateway-freezes-feeds.md) | fixed | A gateway that is cut off keeps its subscribers on frozen feeds |
| [clients-08-web](bugs/clients-08-web-stalled-streams.md) | fixed | A gateway that is cut off keeps its WebSocket streams open |
| [clients-09](bugs/clients-09-call-order.md) | fixed | The calls of one connection take effect out of order |
| [clients-10](bugs/clients-10-close-fires-cancel-on-disconnect.md) | fixed | An orderly close fires cancel-on-disconnect |
| [clients-11-events-without-leader](bugs/clients-11-events-without-leader.md) | fixed | A gateway without a leader sends private events to a revoked key |
| [clients-11](bugs/clients-11-revoked-key-reads.md) | fixed | A revoked key reads at a gateway that was paused |
| [console-01-to-09](bugs/console-01-to-09-misleading-displays.md) | fixed | The console and the demo mislead or fail after faults |
| [core-01](bugs/core-01-operator-without-state-blocks-election.md) | fixed | One operator without a state keeps a healthy majority from electing a leader |
| [core-02](bugs/core-02-failed-download-never-falls-back.md) | fixed | A lagging follower drops its state for a download that fails |
| [core-03](bugs/core-03-follower-log-fills.md) | fixed | A follower that the majority needs fills its log, and no checkpoint can free it |
| [core-04](bugs/core-04-stale-clock-samples-after-pause.md) | fixed | After a pause, expired orders trade and expired requests execute |
| [core-05](bugs/core-05-operators-skip-different-epochs.md) | fixed | Operators skip different epochs, and no checkpoint is signed |
| [core-06](bugs/core-06-log-thresholds-ignore-volume-size.md) | fixed | The thresholds of log space ignore the size of the volume |
| [core-07](bugs/core-07-small-max-payload-stops-leaders.md) | fixed | An accepted `max_payload_bytes` lets one valid frame stop a majority |
| [core-08](bugs/core-08-segments-of-another-operator.md) | fixed | An operator accepts another operator's log files |
| [core-09](bugs/core-09-missing-oldest-segment.md) | fixed | The loss of the oldest log file goes undetected |
| [engine-01](bugs/engine-01-cache-outlives-clock-step.md) | fixed | After a brief clock step, a restart changes acknowledged results |
| [engine-02](bugs/engine-02-haircut-without-gain.md) | fixed | A haircut takes a deposit that gained nothing |
| [engine-03](bugs/engine-03-no-grace-after-gateway-outage.md) | fixed | An outage of the gateways starts no grace period |
| [engine-04](bugs/engine-04-fund-released-during-settlement.md) | fixed | The fund can withdraw the cover of a deficit while a market settles |
| [engine-05](bugs/engine-05-settlement-skips-gain-hold.md) | fixed | A final funding and a settlement leave a deficit that nobody pays |
| [engine-06](bugs/engine-06-leverage-change-keeps-basis.md) | fixed | A change of leverage lets two accounts drain the fund at a constant index |
| [engine-07](bugs/engine-07-order-trades-after-dead-man-deadline.md) | fixed | After an outage, an order trades long after the deadline of its dead-man switch |
| [fifth-audit-01](bugs/fifth-audit-01-late-answer-withdraws-recovery-alarm.md) | fixed | One late answer withdraws the alarm of a waiting recovery, and `declare-lost` is refused |
| [fifth-clients-01](bugs/fifth-clients-01-listener-exception-stalls-buffered-frames.md) | fixed | An exception of the session's listener stalls the frames that were read with its event |
| [fifth-clients-02](bugs/fifth-clients-02-second-watch-account-ends-the-first.md) | fixed | A second `watchAccount` ends the first |
| [fifth-clients-03](bugs/fifth-clients-03-watch-account-ignores-rejection.md) | fixed | `watchAccount` stays silent after its subscription is rejected |
| [fifth-clients-04](bugs/fifth-clients-04-first-book-callback-unguarded.md) | fixed | `watchBook` throws its callback's exception, and keeps the callback |
| [fifth-clients-05](bugs/fifth-clients-05-submit-in-callback-deadlocks.md) | fixed | `ExchangeClient.submit` in a callback deadlocks the client |
| [fifth-clients-06](bugs/fifth-clients-06-amend-ignores-parameters.md) | fixed | An amend ignores `postOnly`, `reduceOnly`, `timeInForce` and `triggerPrice` |
| [fifth-last-01](bugs/fifth-last-01-suspension-skips-timer.md) | fixed | A suspension does not fire a timer that was armed during an earlier step |
| [fifth-ops-01](bugs/fifth-ops-01-archive-keeps-abandoned-snapshots.md) | fixed | An archive keeps the snapshots of a replaced history |
| [fifth-ops-02](bugs/fifth-ops-02-restore-misses-revocation-in-archive.md) | fixed | A restore misses a revocation that the archive on its host holds |
| [fifth-ops-03](bugs/fifth-ops-03-bundle-revives-retired-secret.md) | fixed | An outdated bundle revives a master secret that release 4cf8e2c retired |
| [fifth-record-01](bugs/fifth-record-01-restart-adopts-slow-peer.md) | fixed | A restarting operator adopts the former time of one slow peer |
| [fifth-record-02](bugs/fifth-record-02-corrected-clock-ignored.md) | fixed | The leader keeps a restarted peer's former wrong time without limit |
| [fifth-record-03](bugs/fifth-record-03-inexact-correction-confirms-step.md) | fixed | An inexact correction of a wrong clock fires dead-man switches early |
| [fifth-restore-01](bugs/fifth-restore-01-unreadable-entry-ends-fork-search.md) | fixed | An archive with a hole or a damaged block keeps entries of an abandoned history |
| [fifth-sdk-01](bugs/fifth-sdk-01-ticker-spans-gap-without-archive.md) | fixed | Without an archive, the ticker spans a gap of the feed |
| [fifth-sdk-02](bugs/fifth-sdk-02-book-watcher-keeps-frozen-gateway.md) | fixed | The order connection of a book watcher stays on a frozen gateway |
| [fifth-sdk-03](bugs/fifth-sdk-03-request-restarts-probe-timeout.md) | fixed | A read or an order restarts the timeout of an unanswered probe |
| [fifth-sdk-04](bugs/fifth-sdk-04-second-gap-waits-for-backfill-timer.md) | fixed | A second gap waits for the timer of the ticker's backfill |
| [fifth-sdk-07](bugs/fifth-sdk-07-second-live-watcher-needs-archive.md) | fixed | `watchAccount(0, ...)` on a subscribed session needs an archive |
| [fifth-servers-02](bugs/fifth-servers-02-receipt-names-wrong-funding.md) | fixed | A funding from 0.1.0 is deposited twice after an accepted loss |
| [fifth-time-01](bugs/fifth-time-01-remainder-counts-twice.md) | fixed | The remainder of a corrected step counts twice |
| [fifth-time-03](bugs/fifth-time-03-restart-beyond-a-fast-clock.md) | fixed | A restart with a clock beyond a fast one moves the median at once |
| [fifth-time-04](bugs/fifth-time-04-changing-step-is-confirmed.md) | fixed | A step that grows, overshoots or shrinks in small parts is confirmed |
| [flaky-archive-hole-test](bugs/flaky-archive-hole-test.md) | fixed | `ArchiveHoleTest` sometimes finds no hole |
| [found-clients-01](bugs/found-clients-01-pause-expires-later-commands.md) | fixed | After a pause of the client, later commands expire for seconds |
| [found-clients-02](bugs/found-clients-02-watch-account-disturbs-a-subscription.md) | fixed | `watchAccount` makes a running subscription skip or repeat events |
| [found-clients-03](bugs/found-clients-03-listener-exception-ends-watch-account.md) | fixed | One exception of the listener ends `watchAccount` |
| [found-clients-04](bugs/found-clients-04-batch-unknown-reported-as-rejected.md) | fixed | CCXT reports a batch's unknown outcomes as rejections |
| [found-clients-05](bugs/found-clients-05-silent-gateways-block-a-healthy-one.md) | fixed | Two silent gateways keep the SDK from a healthy third |
| [found-clients-06](bugs/found-clients-06-first-fill-and-zero-amend.md) | fixed | CCXT misses an order's first fill, and an amend to 0 does nothing |
| [found-core-01](bugs/found-core-01-half-connected-peer-blocks-election.md) | fixed | A half-connected former leader keeps a healthy majority from electing a leader |
| [found-core-02](bugs/found-core-02-leader-without-registry.md) | fixed | No deposit is credited while the leader alone cannot reach the registry |
| [found-core-03](bugs/found-core-03-confirmed-logout-cancels-orders.md) | fixed | A confirmed logout is lost, and cancel-on-disconnect fires |
| [found-core-04](bugs/found-core-04-orders-trade-after-disconnect-in-outage.md) | fixed | After an outage, the orders of a disconnected session trade long after its grace period |
| [found-core-05](bugs/found-core-05-slow-clock-of-two.md) | fixed | With one operator down, one slow clock trades expired orders and later fires timers |
| [found-engine-01](bugs/found-engine-01-reduce-only-stops-outgrow-memory.md) | fixed | Reduce-only stop orders grow the state past its memory limit |
| [found-engine-02](bugs/found-engine-02-clock-step-cancels-reconnecting-session.md) | fixed | A clock step that is undone cancels the orders of a session that was away for 110 ms |
| [found-engine-03](bugs/found-engine-03-handoff-to-cluster-over-memory-limit.md) | fixed | An upgrade hands off to a cluster whose state is over its memory limit |
| [found-engine-04](bugs/found-engine-04-operator-pause-erases-gateway-outage.md) | fixed | Two overlapping faults make an outage of 7 s that starts no grace period |
| [found-engine-05](bugs/found-engine-05-taker-on-other-gateway-overtakes-disconnect.md) | fixed | After an outage, a taker on another gateway trades with the orders of a session that has left |
| [found-final-01](bugs/found-final-01-replaced-disk-prunes-peers.md) | fixed | One operator with a new disk makes all operators prune entries that no archive has |
| [found-final-02](bugs/found-final-02-account-replay-drops-gateway.md) | fixed | A replay to a slow listener makes the session drop a healthy gateway |
| [found-last-01](bugs/found-last-01-web-orders-fill-memory-limit.md) | fixed | Rejected web orders fill the memory limit |
| [found-last-02](bugs/found-last-02-returned-archive-displaces-replacement.md) | fixed | An archive that returns with a hole disqualifies its replacement |
| [found-last-03](bugs/found-last-03-overlapping-faults-start-no-grace.md) | fixed | Two faults that barely overlap start no grace period |
| [found-last-04](bugs/found-last-04-empty-operator-releases-peers-logs.md) | fixed | One operator with a new disk makes all operators prune unarchived entries |
| [found-late-01](bugs/found-late-01-operator-without-archive-report.md) | fixed | An operator without a report of the archive waits for entries that are archived |
| [found-late-02](bugs/found-late-02-restart-check-counts-stalled-follower.md) | fixed | The check before a restart counts a follower that stores no entries |
| [found-late-03](bugs/found-late-03-follower-without-archive-link.md) | fixed | A follower that is cut off from a healthy archive fills its log |
| [found-late-04](bugs/found-late-04-full-follower-misses-archive-return.md) | fixed | A full follower without a state never learns that the archive has returned |
| [found-late-05](bugs/found-late-05-reset-on-a-full-volume.md) | fixed | A follower on a full volume loads a checkpoint but frees no space |
| [found-ops-01](bugs/found-ops-01-restore-revives-aborted-handoff.md) | fixed | A restore revives an aborted handoff, and no withdrawal is paid again |
| [found-ops-02](bugs/found-ops-02-restored-operators-lack-latest-snapshot.md) | fixed | A standby cannot load after a restore from a backup |
| [found-ops-03](bugs/found-ops-03-raised-retention-disqualifies-archive.md) | fixed | A raised retention makes the operators stop counting the only archive |
| [found-ops-04](bugs/found-ops-04-damage-in-superseded-data-blocks-restore.md) | fixed | Damage in data that a snapshot supersedes blocks restore |
| [found-ops-05](bugs/found-ops-05-second-accept-loss-uses-stale-receipt.md) | fixed | A second accepted loss on the same backup leaves the registry stopped |
| [found-pin-01](bugs/found-pin-01-empty-leader-counts-incomplete-archive.md) | fixed | A leader that started with an empty disk makes its followers drop unarchived entries |
| [found-recovery-01](bugs/found-recovery-01-returning-archive-disqualifies-both.md) | fixed | An archive that returns far behind makes the operators count no archive |
| [found-recovery-02](bugs/found-recovery-02-receipt-upload-blocks-deposits.md) | fixed | One timeout makes every operator upload all its deposit receipts |
| [found-recovery-03](bugs/found-recovery-03-restart-on-exhausted-log-ignores-archive.md) | fixed | After a restart on an exhausted log, the archive's return frees nothing |
| [found-sdk-01](bugs/found-sdk-01-pause-still-expires-commands.md) | fixed | After a pause of the client, later commands still expire |
| [found-sdk-02](bugs/found-sdk-02-long-account-replay-expires-cancels.md) | fixed | A cancel expires during a long replay of an account |
| [found-state-01](bugs/found-state-01-snapshot-replaces-unarchived-log.md) | fixed | A snapshot replaces log entries that no archive has |
| [found-state-02](bugs/found-state-02-one-fast-clock-cancels-orders.md) | fixed | After an outage, one clock that is ahead cancels orders under rules version 3 |
| [found-state-03](bugs/found-state-03-archive-pin-fills-standby-log.md) | fixed | A standby that no archive knows fills its log |
| [found-state-04](bugs/found-state-04-rolling-restart-drops-unarchived-log.md) | fixed | A rolling restart while the archive is down leaves a hole in the history |
| [found-state-05](bugs/found-state-05-operator-that-cannot-save-defeats-alignment.md) | fixed | Slow operators still alternate if the third runs but cannot save |
| [found-tools-01](bugs/found-tools-01-restart-check-ignores-links.md) | fixed | The check before a restart passes although the other operators refuse each other |
| [found-tools-02](bugs/found-tools-02-restart-check-counts-replay.md) | fixed | The check before a restart counts an operator that still replays |
| [found-tools-03](bugs/found-tools-03-restart-check-needs-status-ports.md) | fixed | A firewall on the status ports blocks every installation |
| [found-tools-04](bugs/found-tools-04-root-owned-pid-files.md) | fixed | Commands that run as root leave pid files and a witness file that the servers' user cannot open |
| [found-tools-05](bugs/found-tools-05-console-trade-heading.md) | fixed | The console names a false start of its list of trades |
| [found-tools-06](bugs/found-tools-06-slow-status-stops-last-gateway.md) | fixed | On a busy host a rolling restart stops the only running gateway first |
| [found-web-01](bugs/found-web-01-links-to-revoked-registry.md) | fixed | Servers keep using a registry whose certificate is revoked |
| [found-web-02](bugs/found-web-02-full-port-refuses-second-connection.md) | fixed | A full web port refuses the second connection of an address |
| [found-web-03](bugs/found-web-03-going-back-from-later-rules.md) | fixed | Going back a release after a change of rules crashes the new operators |
| [found-web-04](bugs/found-web-04-damaged-index-checkpoint-blocks-rebuild.md) | fixed | A damaged index checkpoint makes every rebuild fail |
| [fourth-archive-01](bugs/fourth-archive-01-bisection-stalls-on-slow-link.md) | fixed | The search after a hole stalls on a slow link |
| [fourth-clients-01](bugs/fourth-clients-01-ccxt-symbol-collision.md) | fixed | Two symbols with one base asset are one market to CCXT |
| [fourth-clients-02](bugs/fourth-clients-02-order-export-shows-band-edge.md) | fixed | The export gives a market order the price of the band's edge |
| [fourth-clients-03](bugs/fourth-clients-03-export-crashes-on-new-market.md) | fixed | An export fails at a market that was listed after its start |
| [fourth-clients-04](bugs/fourth-clients-04-at-sign-arguments-expanded.md) | fixed | The command line expands values that start with `@` |
| [fourth-clients-05](bugs/fourth-clients-05-ticker-without-backfill.md) | fixed | The ticker is served before its backfill |
| [fourth-ops-01](bugs/fourth-ops-01-repeated-funding-credited-twice.md) | fixed | A funding that is repeated after an accepted loss credits its deposit twice |
| [fourth-record-01](bugs/fourth-record-01-sdk-feeds-freeze-on-silent-gateway.md) | fixed | A subscriber keeps a frozen gateway for 15 s |
| [fourth-record-02](bugs/fourth-record-02-book-callback-exception-drops-event.md) | fixed | An exception of a book callback drops an event |
| [fourth-record-03](bugs/fourth-record-03-sdk-fills-delivered-as-account-events.md) | fixed | Fills arrive as account events |
| [fourth-record-04](bugs/fourth-record-04-refused-subscribe-ends-account-stream.md) | fixed | A refused subscription ends the account stream |
| [handoff-01](bugs/handoff-01-archive-stalls-at-commit.md) | fixed | An archive stops one entry before `COMMIT` |
| [handoff-02](bugs/handoff-02-handoff-to-full-disk.md) | fixed | A handoff to a cluster without log space |
| [handoff-03](bugs/handoff-03-skipped-generation-blocks-retire.md) | fixed | A false warning of data loss blocks `upgrade retire` |
| [handoff-04](bugs/handoff-04-false-damage-alarm.md) | fixed | An old operator reports intact certificates as damaged |
| [handoff-05](bugs/handoff-05-rebuilt-index-has-no-notional.md) | fixed | A rebuilt index has a notional of 0 for orders of rules version 2 |
| [handoff-06](bugs/handoff-06-commit-never-imported.md) | fixed | Two followers without gateways leave no active cluster |
| [handoff-07](bugs/handoff-07-cut-off-standby-reported-ready.md) | fixed | A cut-off standby reports `READY` with a lag of 0 |
| [handoff-08](bugs/handoff-08-distant-cluster-never-imports-commit.md) | fixed | A distant cluster never imports `COMMIT` |
| [kb01](bugs/kb01-claim-paid-twice.md) | fixed | Two old copies of the registry are trusted after 2 s |
| [kb02](bugs/kb02-old-disk-trusted-after-timeout.md) | fixed | An old disk is trusted after a timeout |
| [kb04](bugs/kb04-margin-passed-beside-stale-position.md) | fixed | An account with a stale position passes its maintenance margin to a colluder |
| [kb06](bugs/kb06-accept-loss-drops-deposit.md) | fixed | An accepted loss never credits a confirmed deposit |
| [kb07](bugs/kb07-resubmission-overtakes-cancel.md) | fixed | A resubmitted order executes after a later cancellation |
| [kb07-web](bugs/kb07-web-ignored-parameters.md) | fixed | Web calls succeed without doing what they say |
| [kb09](bugs/kb09-wrong-clocks-cancel-orders.md) | fixed | Two seconds of wrong clocks fire dead-man switches and remove good-till-date orders |
| [kb10](bugs/kb10-history-lost-in-long-archive-outage.md) | open | History is lost for good while all archives are down |
| [kb11](bugs/kb11-divergence-forgotten-at-restart.md) | fixed | A new cluster forgets a divergence at a restart |
| [kb12](bugs/kb12-old-rules-without-notice.md) | fixed | A restarted exchange stays on old rules without notice |
| [kb13](bugs/kb13-diverged-follower-loads-no-snapshot.md) | fixed | A diverged follower loads no snapshot while the leader is down |
| [kb14](bugs/kb14-cut-between-clusters-stops-trading.md) | fixed | A cut after green's report stops trading |
| [kb19](bugs/kb19-late-answer-to-paced-burst.md) | fixed | A paced burst gets its unknown outcome after more than 1 s |
| [kb21](bugs/kb21-state-exceeds-memory.md) | fixed | The rules allow more state than memory, and accounts share global limits |
| [kb22](bugs/kb22-mirror-with-unconfirmed-entry.md) | fixed | A mirror image with an unconfirmed entry stops the registry |
| [kb23](bugs/kb23-gap-when-relay-is-lost.md) | fixed | A live subscriber gets a gap when a gateway or relay is lost |
| [kb24-old-backup](bugs/kb24-old-backup-cannot-be-restored.md) | fixed | A backup cannot be restored once a later checkpoint is registered |
| [kb24-open-orders](bugs/kb24-open-orders-list-limit.md) | fixed | `v1/openOrders` is an error above 10,000 orders |
| [kb26-listen-key](bugs/kb26-listen-key-never-expires.md) | fixed | A listen key never expires |
| [kb26-retired-secret](bugs/kb26-retired-secret-accepted-until-restart.md) | fixed | A running gateway accepts a retired master secret |
| [kb26-revoked-certificate](bugs/kb26-revoked-certificate-accepted-until-restart.md) | fixed | A running process accepts a revoked certificate |
| [kb28](bugs/kb28-many-addresses-take-all-connections.md) | fixed | Many anonymous addresses can take all connections of a public port |
| [kb29](bugs/kb29-accounts-below-margin-after-gaps.md) | fixed | Accounts seemed to stay below their maintenance margin for minutes after price gaps |
| [kb31](bugs/kb31-features-untested-under-faults.md) | fixed | Several features never ran under faults of real processes |
| [lead-abort-without-mirror](bugs/lead-abort-without-mirror.md) | fixed | `upgrade abort` reports a failure while only the mirror is down |
| [lead-accept-loss-drops-revoked-keys](bugs/lead-accept-loss-drops-revoked-keys.md) | fixed | `registry --accept-loss` forgets revoked keys |
| [lead-approval-keeps-old-addresses](bugs/lead-approval-keeps-old-addresses.md) | fixed | A repeated approval signs the old addresses |
| [lead-archived-position-after-rollback](bugs/lead-archived-position-after-rollback.md) | fixed | A position of a replaced history releases new entries |
| [lead-bundle-drops-revoked-key-ids](bugs/lead-bundle-drops-revoked-key-ids.md) | fixed | A bundle undoes a merged list of revoked keys |
| [lead-clock-step-cancels-absent-session](bugs/lead-clock-step-cancels-absent-session.md) | fixed | A forward step of the clocks counts toward the disconnect grace period |
| [lead-concurrent-close](bugs/lead-concurrent-close.md) | fixed | `close()` throws when two threads call it |
| [lead-diff-ignores-damage](bugs/lead-diff-ignores-damage.md) | fixed | `diff` exits with 0 on damaged data |
| [lead-early-epoch](bugs/lead-early-epoch-advances-handoff.md) | fixed | An early epoch for a lagging operator brings an announced handoff forward |
| [lead-empty-witness-file](bugs/lead-empty-witness-file.md) | fixed | A first start on a full disk leaves an empty `witness-v1` |
| [lead-engine-01](bugs/lead-engine-01-voided-orders-in-samples.md) | fixed | Mass-cancelled orders move the mark and the funding rate |
| [lead-engine-02](bugs/lead-engine-02-other-leads.md) | fixed | Four suspicions about the engine |
| [lead-full-follower-raises-critical-alarm](bugs/lead-full-follower-raises-critical-alarm.md) | fixed | A follower with a full log reports a false checkpoint |
| [lead-idle-session-gets-no-cut-off](bugs/lead-idle-session-gets-no-cut-off.md) | fixed | An idle session with cancel-on-disconnect stays at a gateway that is cut off |
| [lead-index-checkpoint-unverified-after-restart](bugs/lead-index-checkpoint-unverified-after-restart.md) | fixed | A restart skips the verification of an index checkpoint |
| [lead-large-funding-confirmed-early](bugs/lead-large-funding-confirmed-early.md) | fixed | A large funding is confirmed before its deposits are stored |
| [lead-late-login-output-misses-revocation](bugs/lead-late-login-output-misses-revocation.md) | fixed | A login that the previous leader accepted counts as checked by the new one |
| [lead-leaderless-follower-drops-unarchived-log](bugs/lead-leaderless-follower-drops-unarchived-log.md) | fixed | A follower drops unarchived entries after 2 s without a leader |
| [lead-manifest-request](bugs/lead-manifest-request-repeats-silent-peer.md) | fixed | A restoring operator asks a frozen peer twice |
| [lead-new-operator-restarts-on-old-build](bugs/lead-new-operator-restarts-on-old-build.md) | fixed | `cluster up` restarts a new cluster's operator with the caller's build |
| [lead-no-steps-to-move-balances](bugs/lead-no-steps-to-move-balances.md) | fixed | Two runbooks end in a step that has no commands |
| [lead-outdated-bundle](bugs/lead-outdated-bundle.md) | fixed | An outdated bundle undoes a revocation, a restore or a rotation |
| [lead-recovering-operator-raises-archive-alarm](bugs/lead-recovering-operator-raises-archive-alarm.md) | fixed | An operator without peers says that no archive has its entries |
| [lead-reduced-window](bugs/lead-reduced-window-stops-sessions.md) | fixed | A session stops while 2^27 results are stored |
| [lead-refused-receipt-ignored](bugs/lead-refused-receipt-ignored.md) | fixed | An operator ignores every refusal of its receipt |
| [lead-request-lifetime](bugs/lead-request-lifetime.md) | fixed | A request that is stamped during a wrong clock step keeps that step as its lifetime |
| [lead-restart-after-replaced-certificate](bugs/lead-restart-after-replaced-certificate.md) | fixed | A rolling restart stops the only gateway with a valid certificate |
| [lead-restart-between-two-clocks](bugs/lead-restart-between-two-clocks.md) | fixed | A restart confirms a step that is smaller than the error of a fast clock |
| [lead-restart-confirms-step](bugs/lead-restart-confirms-clock-step.md) | fixed | A rolling restart confirms a step of the clocks early |
| [lead-restore-from-abandoned-history](bugs/lead-restore-from-abandoned-history.md) | fixed | `restore` accepts a source that the registry contradicts |
| [lead-restored-administrator-directory](bugs/lead-restored-administrator-directory.md) | fixed | A restored administrator's directory blocks bundles, or revives a retired secret |
| [lead-retire-before-archive-alarm](bugs/lead-retire-before-archive-alarm.md) | fixed | `upgrade retire` stops a cluster whose last entries no archive has |
| [lead-retired-marker-on-a-host](bugs/lead-retired-marker-on-a-host.md) | fixed | A host is left without a live cluster |
| [lead-scattered-ids](bugs/lead-scattered-account-ids.md) | fixed | Scattered account ids take memory that is not metered |
| [lead-signature-encoding](bugs/lead-signature-encoding.md) | fixed | Binance's SDK gets -1022 for some client order ids |
| [lead-snapshot-volume](bugs/lead-snapshot-volume-errors.md) | fixed | An unreadable snapshot file prevents a start, and a failed write hides a forged checkpoint |
| [lead-stopped-clock](bugs/lead-stopped-clock-stays-in-median.md) | fixed | A stopped operator's wrong clock stays in the median |
| [lead-ticker-spans-archive-gap](bugs/lead-ticker-spans-archive-gap.md) | fixed | The 24-hour ticker ignores a gap in the archive |
| [lead-tier-order](bugs/lead-tier-order.md) | fixed | `admin set-market` rejects `--tier` options that are out of order |
| [lead-unequal-fingerprints](bugs/lead-unequal-fingerprints.md) | fixed | Hosts compute different fingerprints during an upgrade, and after an aborted one |
| [lead-unreported-logout](bugs/lead-unreported-logout.md) | fixed | `close()` can lose the account's orders without a notice |
| [lead-unsubscribe-during-rejection](bugs/lead-unsubscribe-during-rejection.md) | fixed | `unsubscribe` does not end a rejected account stream |
| [lead-upgrade-run-archive-timeout](bugs/lead-upgrade-run-archive-timeout.md) | fixed | A slow archive ends `upgrade run` halfway |
| [leads-clients](bugs/leads-clients.md) | fixed | The testers' leads in the SDK, the gateway and the web API's streams |
| [ledger-01](bugs/ledger-01-archive-keeps-abandoned-history.md) | fixed | An archive that returns late after a restore serves the abandoned history |
| [ledger-02](bugs/ledger-02-newest-first-read-skips-fee.md) | fixed | A newest-first ledger read skips a fee |
| [ledger-03](bugs/ledger-03-abort-not-reposted.md) | fixed | No withdrawal is paid after an accepted loss revives an aborted upgrade |
| [ledger-04](bugs/ledger-04-unknown-outcome-exit-code.md) | fixed | A deposit that took effect exits with 1 |
| [ledger-05](bugs/ledger-05-list-spans-gap-across-archives.md) | fixed | A REST list spans a gap if two archives answer it |
| [ledger-06](bugs/ledger-06-new-archive-releases-unarchived-log.md) | fixed | A second archive makes the operators prune entries that no archive has |
| [ledger-07](bugs/ledger-07-reply-without-timeout.md) | fixed | A reply that stops in its body blocks the reader forever |
| [ledger-08](bugs/ledger-08-header-damage.md) | fixed | A flipped bit in the header of one copy stops the registry |
| [ledger-09](bugs/ledger-09-stalled-mirror-blocks-reads.md) | fixed | A change that waits for the mirror blocks every read |
| [ledger-10](bugs/ledger-10-backup-of-damaged-copy.md) | fixed | The backup of a damaged copy succeeds and is unusable |
| [ledger-11](bugs/ledger-11-client-order-id-reused-in-other-market.md) | fixed | `GET v1/order` misses an order whose client order id another market has reused |
| [new-clients-02](bugs/new-clients-02-position-risk-uses-old-tiers.md) | fixed | `v3/positionRisk` uses outdated margin tiers |
| [new-clients-03](bugs/new-clients-03-history-read-drops-connection.md) | fixed | A slow read drops a healthy connection |
| [new-clients-04](bugs/new-clients-04-gateway-start-sends-gap.md) | fixed | A gateway's start sends a gap to the subscribers of other gateways |
| [new-clients-05](bugs/new-clients-05-depth-starts-with-old-snapshot.md) | fixed | A depth subscription starts with an old snapshot |
| [new-clients-06](bugs/new-clients-06-subscribe-returns-early.md) | fixed | Subscribe returns before the stream runs |
| [new-clients-07](bugs/new-clients-07-cancel-all-overtakes-batch.md) | fixed | `DELETE allOpenOrders` overtakes an earlier batch that names a new market |
| [new-core-01](bugs/new-core-01-no-grace-after-stalled-log-disks.md) | fixed | An outage through stalled log disks starts no grace period |
| [new-core-02](bugs/new-core-02-stalled-volume-hangs-gateway.md) | fixed | A stalled data volume hangs the whole gateway |
| [new-core-03](bugs/new-core-03-leader-change-cancels-grace.md) | fixed | A change of leader during an outage of the gateways cancels the grace period |
| [new-core-04](bugs/new-core-04-declare-lost-before-registered-checkpoint.md) | fixed | Declare-lost resumes from before a registered checkpoint |
| [new-core-05](bugs/new-core-05-archive-stops-after-declare-lost.md) | fixed | The archive stores nothing after declare-lost with a rolled-back log |
| [new-core-06](bugs/new-core-06-declare-lost-refuses-after-restore.md) | fixed | Declare-lost refuses after a restore from an operator or a backup |
| [new-core-07](bugs/new-core-07-declare-lost-counts-declared-operator.md) | fixed | Declare-lost accepts the snapshot of the operator that it declares lost |
| [new-core-08](bugs/new-core-08-unsaved-witness-file.md) | fixed | A gateway that cannot save at its start forgets its releases at the next |
| [new-core-09](bugs/new-core-09-successor-loses-election.md) | fixed | The successor of a slow leader is sent into an election that it loses |
| [new-handoff-01](bugs/new-handoff-01-slow-disk-deposes-leader.md) | fixed | With one operator down, a slow disk deposes every leader |
| [new-handoff-02](bugs/new-handoff-02-sealed-leader-never-hands-over.md) | fixed | A new cluster's leader that is cut off from the old one after SEAL never hands over |
| [new-handoff-03](bugs/new-handoff-03-cut-link-and-slow-disk.md) | fixed | A cut link and a slow disk on the third operator depose every leader |
| [new-history-01](bugs/new-history-01-false-gaps.md) | fixed | False and hidden gaps |
| [new-history-02](bugs/new-history-02-empty-statement-with-retention.md) | fixed | A statement without a balance exits with 0 |
| [new-history-03](bugs/new-history-03-ccxt-pagination-and-fees.md) | no bug | CCXT's paginated `fetchLedger` is short, and `fetchTradingFees` throws |
| [new-history-04](bugs/new-history-04-damaged-snapshot-time.md) | fixed | A damaged time in a snapshot's header deletes the archive's log |
| [new-history-05](bugs/new-history-05-damaged-index-without-alarm.md) | fixed | A damaged index file fails reads without an alarm |
| [new-money-01](bugs/new-money-01-several-positions-cannot-close.md) | fixed | A solvent account with several positions cannot close any of them |
| [new-money-02](bugs/new-money-02-book-read-waits-for-other-markets.md) | fixed | A book read waits for another market's mass cancel |
| [new-money-03](bugs/new-money-03-basis-passes-collateral.md) | fixed | The collateral of a halted position leaves through the basis |
| [new-money-04](bugs/new-money-04-one-gateway-upgrade-skips-archive.md) | fixed | With one gateway, `upgrade run` leaves the archives on the old release |
| [new-money-05](bugs/new-money-05-halted-lot-blocks-every-close.md) | fixed | One lot in a halted market keeps an account under its margin from closing |
| [new-ops-01](bugs/new-ops-01-certificate-of-the-lost-history.md) | fixed | `restore` copies a certificate of the lost history |
| [new-ops-02](bugs/new-ops-02-archive-restore-with-a-registry-backup.md) | fixed | `restore` refuses an intact archive if the registry runs on a backup |
| [new-ops-03](bugs/new-ops-03-bit-flip-drops-intact-blocks.md) | fixed | One flipped bit in an archive's open file drops every block after it |
| [new-ops-04](bugs/new-ops-04-operator-from-before-a-restore.md) | fixed | An operator from before a restore overwrites the restored log |
| [new-ops-05](bugs/new-ops-05-going-back-stops-archive-and-registry.md) | fixed | Going back a release stops the archive or the registry |
| [new-ops-06](bugs/new-ops-06-abort-impossible-without-registry.md) | fixed | `upgrade abort` fails while the registry is down |
| [new-ops-07](bugs/new-ops-07-log-kept-for-an-archive.md) | fixed | `restore` drops the log that the source kept for a lagging archive |
| [new-ops-08](bugs/new-ops-08-damaged-last-block-stops-archive.md) | fixed | A flipped bit in the last sealed block stops the archive at every start |
| [new-ops-09](bugs/new-ops-09-archive-on-empty-volume.md) | fixed | The only archive starts once without its volume, and the history gets a hole |
| [new-ops-10](bugs/new-ops-10-retire-after-an-early-restore.md) | fixed | The old cluster cannot be retired after a restore in the new cluster's first epoch |
| [new-ops-11](bugs/new-ops-11-archive-gap-after-restore-from-a-standby.md) | fixed | A lagging archive gets a gap after a restore from a standby |
| [new-ops-12](bugs/new-ops-12-earlier-release-posts-lost-certificate.md) | fixed | An operator of an earlier release posts a certificate of the lost history |
| [new-record-01](bugs/new-record-01-recovery-with-long-round-trip.md) | fixed | Recovery never ends while a round trip exceeds the election timeout |
| [new-record-02](bugs/new-record-02-stalled-disk-blocks-rejoin.md) | fixed | A stalled or full disk keeps a restarted operator from voting |
| [new-record-03](bugs/new-record-03-snapshot-download-discards-slow-replies.md) | fixed | A snapshot download discards replies that take over 100 ms |
| [new-record-04](bugs/new-record-04-stalled-follower-blocks-handover.md) | fixed | A follower with a stalled disk stays the chosen successor |
| [new-record-05](bugs/new-record-05-blocked-leader-keeps-leading.md) | fixed | A leader that a stalled disk keeps from committing goes on leading |
| [new-registry-01](bugs/new-registry-01-changes-without-receipt.md) | fixed | A rollback of both copies goes undetected if no receipt covers the lost changes |
| [new-registry-02](bugs/new-registry-02-backup-before-upgrade.md) | fixed | No withdrawal is paid after an accepted loss of a completed upgrade |
| [new-registry-03](bugs/new-registry-03-only-archive-never-counts.md) | fixed | After a damaged block and a restart, the only archive no longer counts |
| [new-registry-04](bugs/new-registry-04-no-cluster-receipt-after-upgrade.md) | fixed | After an upgrade the operators hold no cluster receipt |
| [new-registry-05](bugs/new-registry-05-runbook-waits-for-deposit-number.md) | fixed | The runbook for lost entries waits for a number that never comes |
| [new-registry-06](bugs/new-registry-06-accept-loss-mints-redeposit.md) | fixed | Accepting a loss creates money for a claim or funding that was deposited |
| [new-registry-07](bugs/new-registry-07-new-cluster-counts-incomplete-archive.md) | fixed | After an upgrade the new cluster counts an incomplete archive |
| [new-registry-08](bugs/new-registry-08-repair-forgotten-at-restart.md) | fixed | A second restart keeps an archive from repairing a damaged block |
| [new-registry-09](bugs/new-registry-09-old-deposits-not-debited.md) | fixed | An accepted loss does not debit wallets for deposits whose receipts are gone |
| [new-sdk-01](bugs/new-sdk-01-old-resume-causes-gap-for-others.md) | fixed | A resume that is too old causes a gap for other resumes |
| [new-sdk-02](bugs/new-sdk-02-watched-book-outlives-unsubscribe.md) | fixed | WatchBook reports the book from before an unsubscribe |
| [new-sdk-03](bugs/new-sdk-03-snapshot-of-latest-depth-subscription-dropped.md) | fixed | The SDK drops the snapshot of the latest subscribeDepth call |
| [new-sdk-04](bugs/new-sdk-04-feed-stall-close-cancels-orders.md) | fixed | The close of a stalled feed cancels a session's orders |
| [new-sdk-05](bugs/new-sdk-05-timeout-removes-shared-subscription.md) | fixed | The timeout of one subscribe call removes a later call's subscription |
| [new-sdk-06](bugs/new-sdk-06-reply-confirms-a-later-subscribe.md) | fixed | The reply to one Subscribe confirms or rejects a later one |
| [new-sdk-07](bugs/new-sdk-07-stalled-feed-without-notice.md) | fixed | The SDK's listener gets no notice of a stalled feed |
| [new-sdk-08](bugs/new-sdk-08-empty-flush-suppresses-heartbeats.md) | fixed | A session with a full window sends no heartbeats |
| [new-sdk-09](bugs/new-sdk-09-slow-to-leave-a-cut-off-gateway.md) | fixed | After an outage, a session is slow to leave a cut-off gateway |
| [new-web-01](bugs/new-web-01-cancel-read-budget.md) | fixed | A cancel with a symbol is refused by the read budget |
| [new-web-02](bugs/new-web-02-pipelined-cancels.md) | fixed | Pipelined cancels with a symbol get later calls refused |
| [new-web-03](bugs/new-web-03-rejections-block-orders.md) | fixed | Rejected web orders lock an account out |
| [new-web-04](bugs/new-web-04-parameter-rules.md) | fixed | Two parameter rules of the manual do not hold |
| [new-web-06](bugs/new-web-06-wrong-symbol-cancel-after-duplicate.md) | fixed | A cancel ignores its symbol after a pipelined duplicate |
| [operations-01](bugs/operations-01-interrupted-restore.md) | fixed | An interrupted restore truncates its own source |
| [operations-02](bugs/operations-02-restore-from-a-standby.md) | fixed | A restore from a standby reports success, and the exchange never trades |
| [operations-03](bugs/operations-03-failed-retire-hides-next-cluster.md) | fixed | A failed `upgrade retire` retires a future cluster |
| [operations-04](bugs/operations-04-interrupted-upgrade-start.md) | fixed | An interrupted `upgrade start` blocks every later upgrade |
| [operations-05](bugs/operations-05-restore-discards-receipt.md) | fixed | A restore hides an old registry |
| [operations-06](bugs/operations-06-rolling-restart-stops-last-gateway.md) | fixed | A rolling restart stops the only running gateway |
| [operations-07](bugs/operations-07-upgrade-run-overrides-abort.md) | fixed | `upgrade run` announces again after `upgrade abort` |
| [operations-08](bugs/operations-08-leak-runbook-keeps-secret.md) | fixed | The runbook for a leaked master secret keeps it during a rotation |
| [operations-09](bugs/operations-09-root-commands-lock-out-service.md) | fixed | Commands run as root leave files that the service user cannot open |
| [operations-10](bugs/operations-10-replaced-host-lacks-history-id.md) | fixed | A host that is replaced after a restore votes, but no gateway uses it |
| [operations-11](bugs/operations-11-false-checkpoint-alarm-after-restore.md) | fixed | After a restore every operator raises the "false checkpoint" alarm |
| [operations-12](bugs/operations-12-operator-key-rotation-outage.md) | fixed | Replacing one operator's TLS key stops trading |
| [operations-13](bugs/operations-13-repeated-upgrade-run-orphans-cluster.md) | fixed | A repeated `upgrade run` creates a cluster that can never take over |
| [operations-14](bugs/operations-14-rollback-after-restore-stops-trading.md) | fixed | A handoff to a cluster that the gateways refuse |
| [record-01](bugs/record-01-message-delay-fires-timers-early.md) | fixed | A message delay between operators makes timers run fast |
| [record-02](bugs/record-02-stream-times-of-1970.md) | fixed | Market streams carry times in January 1970 |
| [record-03](bugs/record-03-refused-login-executes.md) | fixed | A refused login executes later |
| [reports-00](bugs/reports-00-restore-from-a-standby.md) | fixed | `restore` from a standby operator reports success, and the exchange never resumes |
| [reports-01](bugs/reports-01-ccxt-websocket-parameters.md) | fixed | CCXT's orders over WebSocket are refused with its own parameters |
| [reports-03](bugs/reports-03-income-ignores-page.md) | fixed | `v1/income` ignores `page` |
| [reports-04](bugs/reports-04-batch-in-query-string.md) | fixed | Binance's SDK cannot send a batch of 100 orders |
| [reports-05](bugs/reports-05-leverage-off-by-one.md) | fixed | A market listed with the leverage 75 reports 74 |
| [reports-06](bugs/reports-06-deleveraging-in-public-trades.md) | fixed | Public trades and candles disagree on deleveraging |
| [reports-07](bugs/reports-07-depth-after-mass-cancel.md) | fixed | `v1/depth` shows orders after their mass cancel was acknowledged |
| [reports-08](bugs/reports-08-restart-gateways-with-one-down.md) | fixed | `cluster restart-gateways` stops the only running gateway |
| [reports-09](bugs/reports-09-book-ticker-of-all-markets.md) | fixed | `v1/ticker/bookTicker` needs a symbol |
| [reports-10](bugs/reports-10-client-order-id-reused-in-other-market.md) | fixed | `GET v1/order` misses an order whose client order id another market has reused |
| [reports-11](bugs/reports-11-registry-settings-ignored.md) | fixed | `settings.toml` accepts a `[registry]` table that nothing reads |
| [reports-12](bugs/reports-12-stale-rate-limit.md) | fixed | A changed rate limit does not reach a REST client |
| [reports-13](bugs/reports-13-restore-with-a-standby-present.md) | fixed | After a restore during an upgrade, `cluster up` fails on the standby's disks |
| [reports-14](bugs/reports-14-statement-of-unknown-account.md) | fixed | `lucerna statement` prints a zero balance for an unknown account |
| [review-02](bugs/review-02-one-frame-retires-cluster.md) | fixed | One frame retires the cluster for good |
| [review-03](bugs/review-03-calls-without-deadline.md) | fixed | Calls to the registry and its mirror can block forever |
| [review-05](bugs/review-05-response-order.md) | fixed | A pipelined order gets the response to another request |
| [review-06](bugs/review-06-pipeline-depth.md) | fixed | A long pipeline is closed, and its orders execute without a response |
| [review-07](bugs/review-07-pinned-key-ignored.md) | fixed | Anonymous clients ignore the registry's pinned key |
| [review-08](bugs/review-08-joining-archive-runs-out-of-heap.md) | fixed | An archive that joins millions of accounts runs out of heap |
| [review-09](bugs/review-09-smaller-archive-faults.md) | fixed | Four smaller faults in the archive |
| [stall-feed-check-skipped](bugs/stall-feed-check-skipped.md) | fixed | One gap in the feed ends the bench's comparison of all markets |
| [third-archive-01](bugs/third-archive-01-archive-skips-kept-entries.md) | fixed | An archive with a hole also skips the entries that operators keep for it, and never counts |
| [third-archive-02](bugs/third-archive-02-replaced-archive-stays-listed.md) | fixed | A replaced archive stays listed as complete, so one damaged block of the other stops trading |
| [third-archive-03](bugs/third-archive-03-archive-with-later-hole-counts.md) | fixed | If the best archive has a hole, a worse one can count for good |
| [third-client-01](bugs/third-client-01-busy-thread-starves-account-events.md) | fixed | Account events fall behind if the SDK's thread has other work |
| [third-client-02](bugs/third-client-02-migration-liquidates-between-settlements.md) | fixed | The move to a new exchange liquidates hedged accounts |
| [third-engine-01](bugs/third-engine-01-liquidation-overtakes-waiting-stop.md) | fixed | A due stop waits for an unrelated stale market, and its account is liquidated |
| [third-engine-02](bugs/third-engine-02-ready-during-a-clock-step.md) | fixed | Green is ready while its wrong clocks count as an unconfirmed step |
| [third-engine-03](bugs/third-engine-03-late-disconnect-cancels-long-after-login.md) | fixed | A late disconnect cancels a connected client's orders 30 s after its login |
| [third-engine-04](bugs/third-engine-04-restart-adopts-minority-clock.md) | fixed | With five operators, a restart makes two slow clocks the majority |
| [third-final-01](bugs/third-final-01-rolling-restart-confirms-step.md) | fixed | A rolling restart confirms a clock step at once if the peers' clocks disagree |
| [third-gateway-01](bugs/third-gateway-01-slow-disk-starts-no-grace.md) | fixed | A gateway whose syncs take about 1 s answers nobody, looks healthy, and starts no grace period |
| [third-gateway-02](bugs/third-gateway-02-slow-disk-silences-feeds.md) | fixed | With a slow gateway disk, feeds stop without a notice |
| [third-gateway-03](bugs/third-gateway-03-disk-stall-splits-outage.md) | fixed | The first 800 ms of a gateway's disk stall count as service |
| [third-gateway-04](bugs/third-gateway-04-running-gateway-counts-as-stopped.md) | fixed | A disk stall or a one-way cut of 2.2 s cancels the orders of connected makers |
| [third-last-01](bugs/third-last-01-reads-wait-behind-a-transfer.md) | fixed | The registry's reads wait behind a transfer |
| [third-last-02](bugs/third-last-02-restart-adopts-fast-clock.md) | fixed | A restart during a clock step makes one fast clock the median |
| [third-late-01](bugs/third-late-01-restart-forgets-stopped-archive.md) | fixed | After a restart, the operators forget a stopped complete archive |
| [third-late-02](bugs/third-late-02-haircut-between-settlements.md) | fixed | The runbook for a new exchange exports a balance less a needless haircut |
| [third-money-01](bugs/third-money-01-ccxt-reports-unfilled-stop-as-filled.md) | fixed | CCXT reports a stop that traded nothing as filled |
| [third-money-02](bugs/third-money-02-ccxt-misses-forced-fills.md) | fixed | CCXT's `watchMyTrades` and `watchMyLiquidations` omit forced fills |
| [third-money-03](bugs/third-money-03-ccxt-fee-and-margin-figures.md) | fixed | CCXT shows a wrong fee of an order and a wrong initial margin |
| [third-money-04](bugs/third-money-04-ticker-last-quantity.md) | fixed | The ticker's `lastQty` is 0 after a restart |
| [third-money-05](bugs/third-money-05-two-archives-each-get-a-hole.md) | fixed | One outage of each of two archives leaves no complete history |
| [third-record-01](bugs/third-record-01-delayed-gateway-shortens-grace.md) | fixed | A gateway that gets the operators' messages late takes away the grace period |
| [third-record-02](bugs/third-record-02-one-way-cut-starts-no-grace.md) | fixed | An outage of gateways that send but receive nothing starts no grace period |
| [third-record-03](bugs/third-record-03-handoff-to-wrong-clocks.md) | fixed | A handoff to a cluster with wrong clocks cancels orders |
| [third-record-04](bugs/third-record-04-one-second-step.md) | fixed | A brief clock step of exactly 1 s fires a dead-man switch early |
| [third-registry-01](bugs/third-registry-01-burst-blocks-receipts.md) | fixed | A burst of transfers blocks the operators' receipts |
| [third-registry-02](bugs/third-registry-02-refused-transfers-raise-no-alarm.md) | fixed | The registry refuses every transfer, and raises no alarm |
| [third-tools-01](bugs/third-tools-01-retired-units-start-at-boot.md) | fixed | After two upgrades on the same hosts, a reboot starts retired operators on the ports of the active ones |
| [third-tools-02](bugs/third-tools-02-retired-operator-holds-ports.md) | fixed | `cluster up` on a host restarts a retired operator, and the next cluster elects no leader |
| [third-tools-03](bugs/third-tools-03-abandoned-upgrade-blocks-key-change.md) | fixed | After an abandoned upgrade, hosts refuse a new key's fingerprint, and `doctor` fails |
| [third-tools-04](bugs/third-tools-04-false-restart.md) | fixed | `cluster restart-gateways` and `cluster down` report a server that they did not touch |
| [third-tools-05](bugs/third-tools-05-bundle-not-repeatable.md) | fixed | `lucerna bundle` cannot be repeated |
