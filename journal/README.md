# Journal

The files in this directory record design decisions. `bugs/` has one file for each bug: who found it, its cause, the fix with its
cost, and its test. An id that starts with `new-` names a bug that was found while the others were being fixed.

| Id | State | Bug |
| --- | --- | --- |
| [clients-05-rejection-limit](bugs/clients-05-rejection-limit.md) | open | A rejection beyond an account's limit is not remembered |
| [clients-11-events-without-leader](bugs/clients-11-events-without-leader.md) | open | A gateway without a leader sends private events to a revoked key |
| [console-01-to-09](bugs/console-01-to-09-misleading-displays.md) | open | The console and the demo mislead or fail after faults |
| [core-01](bugs/core-01-operator-without-state-blocks-election.md) | open | One operator without a state keeps a healthy majority from electing a leader |
| [core-02](bugs/core-02-failed-download-never-falls-back.md) | open | A lagging follower drops its state for a download that fails |
| [core-03](bugs/core-03-follower-log-fills.md) | open | A follower that the majority needs fills its log, and no checkpoint can free it |
| [core-05](bugs/core-05-operators-skip-different-epochs.md) | open | Operators skip different epochs, and no checkpoint is signed |
| [core-06](bugs/core-06-log-thresholds-ignore-volume-size.md) | open | The thresholds of log space ignore the size of the volume |
| [core-07](bugs/core-07-small-max-payload-stops-leaders.md) | open | An accepted `max_payload_bytes` lets one valid frame stop a majority |
| [core-09](bugs/core-09-missing-oldest-segment.md) | open | The loss of the oldest log file goes undetected |
| [engine-01-unchecked-replay-tail](bugs/engine-01-unchecked-replay-tail.md) | open | The check of a replay omits the last released outputs |
| [handoff-03](bugs/handoff-03-skipped-generation-blocks-retire.md) | open | A false warning of data loss blocks `upgrade retire` |
| [handoff-04](bugs/handoff-04-false-damage-alarm.md) | open | An old operator reports intact certificates as damaged |
| [handoff-05](bugs/handoff-05-rebuilt-index-has-no-notional.md) | open | A rebuilt index has a notional of 0 for orders of rules version 2 |
| [kb02](bugs/kb02-old-disk-trusted-after-timeout.md) | open | An old disk is trusted after a timeout |
| [kb03](bugs/kb03-both-sides-of-a-gap.md) | open | One owner of a long and a short gains the insurance fund in a price gap |
| [kb05](bugs/kb05-reused-and-late-ids.md) | open | A reused client order id is taken for a retry, and a late retry for a new order |
| [kb07-cancel-symbol](bugs/kb07-cancel-symbol-key-without-read-scope.md) | open | A cancel can ignore its symbol |
| [kb08](bugs/kb08-orders-after-mass-cancel.md) | open | Mass-cancelled orders are still read, and other orders are rejected against them |
| [kb09](bugs/kb09-wrong-clocks-cancel-orders.md) | open | Two seconds of wrong clocks fire dead-man switches and remove good-till-date orders |
| [kb10](bugs/kb10-history-lost-in-long-archive-outage.md) | open | History is lost for good while all archives are down |
| [kb13](bugs/kb13-diverged-follower-loads-no-snapshot.md) | open | A diverged follower loads no snapshot while the leader is down |
| [kb14-cut-in-upgrade-from-a-release](bugs/kb14-cut-in-upgrade-from-a-release.md) | open | A cut after `COMMIT` stops an upgrade from a released version |
| [kb15](bugs/kb15-handoff-on-starved-cpus.md) | open | Handoffs abort or pause for too long on a busy machine |
| [kb16](bugs/kb16-failover-with-raised-timeout.md) | open | A failover exceeds 300 ms while the election timeout is still raised |
| [kb17](bugs/kb17-refusals-under-capacity.md) | open | Orders under capacity are refused with a majority up |
| [kb18](bugs/kb18-false-no-majority.md) | open | Slow operators are reported as a lost majority |
| [kb19](bugs/kb19-late-answer-to-paced-burst.md) | open | A paced burst gets its unknown outcome after more than 1 s |
| [kb20](bugs/kb20-engine-exception-stops-all-operators.md) | open | An exception in the engine stops every operator at every restart |
| [kb21](bugs/kb21-state-exceeds-memory.md) | open | The rules allow more state than memory, and accounts share global limits |
| [kb23-long-replay](bugs/kb23-long-replay.md) | open | A resume of over 131,072 events gets a gap although the operator holds them |
| [kb24-old-backup](bugs/kb24-old-backup-cannot-be-restored.md) | open | A backup cannot be restored once a later checkpoint is registered |
| [kb24-open-orders](bugs/kb24-open-orders-list-limit.md) | open | `v1/openOrders` is an error above 10,000 orders |
| [kb25](bugs/kb25-inputs-without-trader-signature.md) | open | Inputs carry no trader's signature |
| [kb26-retired-secret](bugs/kb26-retired-secret-accepted-until-restart.md) | open | A running gateway accepts a retired master secret |
| [kb26-revoked-certificate](bugs/kb26-revoked-certificate-accepted-until-restart.md) | open | A running process accepts a revoked certificate |
| [kb27](bugs/kb27-restore-revives-revoked-keys.md) | open | A restore makes revoked keys valid again |
| [kb28](bugs/kb28-many-addresses-take-all-connections.md) | open | Many anonymous addresses can take all connections of a public port |
| [ledger-02](bugs/ledger-02-newest-first-read-skips-fee.md) | open | A newest-first ledger read skips a fee |
| [ledger-05](bugs/ledger-05-list-spans-gap-across-archives.md) | open | A REST list spans a gap if two archives answer it |
| [ledger-11](bugs/ledger-11-client-order-id-reused-in-other-market.md) | open | `GET v1/order` misses an order whose client order id another market has reused |
| [new-clients-01](bugs/new-clients-01-order-goes-to-renamed-market.md) | open | A REST order goes to the wrong market after its symbol has moved |
| [new-clients-02](bugs/new-clients-02-position-risk-uses-old-tiers.md) | open | `v3/positionRisk` uses outdated margin tiers |
| [new-core-01](bugs/new-core-01-no-grace-after-stalled-log-disks.md) | open | An outage through stalled log disks starts no grace period |
| [new-core-03](bugs/new-core-03-leader-change-cancels-grace.md) | open | A change of leader during an outage of the gateways cancels the grace period |
| [new-core-05](bugs/new-core-05-archive-stops-after-declare-lost.md) | open | The archive stores nothing after declare-lost with a rolled-back log |
| [new-core-06](bugs/new-core-06-declare-lost-refuses-after-restore.md) | open | Declare-lost refuses after a restore from an operator or a backup |
| [new-core-07](bugs/new-core-07-declare-lost-counts-declared-operator.md) | open | Declare-lost accepts the snapshot of the operator that it declares lost |
| [new-handoff-02](bugs/new-handoff-02-sealed-leader-never-hands-over.md) | open | A new cluster's leader that is cut off from the old one after SEAL never hands over |
| [new-handoff-03](bugs/new-handoff-03-cut-link-and-slow-disk.md) | open | A cut link and a slow disk on the third operator depose every leader |
| [new-money-02](bugs/new-money-02-book-read-waits-for-other-markets.md) | open | A book read waits for another market's mass cancel |
| [new-money-03](bugs/new-money-03-basis-passes-collateral.md) | open | The collateral of a halted position leaves through the basis |
| [new-money-04](bugs/new-money-04-one-gateway-upgrade-skips-archive.md) | open | With one gateway, `upgrade run` leaves the archives on the old release |
| [new-money-05](bugs/new-money-05-halted-lot-blocks-every-close.md) | open | One lot in a halted market keeps an account under its margin from closing |
| [new-ops-05](bugs/new-ops-05-going-back-stops-archive-and-registry.md) | open | Going back a release stops the archive or the registry |
| [new-ops-10](bugs/new-ops-10-retire-after-an-early-restore.md) | open | The old cluster cannot be retired after a restore in the new cluster's first epoch |
| [new-registry-01](bugs/new-registry-01-changes-without-receipt.md) | open | A rollback of both copies goes undetected if no receipt covers the lost changes |
| [new-registry-06](bugs/new-registry-06-accept-loss-mints-redeposit.md) | open | Accepting a loss creates money for a claim or funding that was deposited |
| [new-registry-07](bugs/new-registry-07-new-cluster-counts-incomplete-archive.md) | open | After an upgrade the new cluster counts an incomplete archive |
| [new-sdk-05](bugs/new-sdk-05-timeout-removes-shared-subscription.md) | open | The timeout of one subscribe call removes a later call's subscription |
| [new-web-05](bugs/new-web-05-pipelined-amends-refuse-later-calls.md) | open | Pipelined amends and algo cancels get later calls refused |
| [new-web-06](bugs/new-web-06-wrong-symbol-cancel-after-duplicate.md) | open | A cancel ignores its symbol after a pipelined duplicate |
| [operations-03](bugs/operations-03-failed-retire-hides-next-cluster.md) | open | A failed `upgrade retire` retires a future cluster |
| [operations-04](bugs/operations-04-interrupted-upgrade-start.md) | open | An interrupted `upgrade start` blocks every later upgrade |
| [operations-06](bugs/operations-06-rolling-restart-stops-last-gateway.md) | open | A rolling restart stops the only running gateway |
| [operations-07](bugs/operations-07-upgrade-run-overrides-abort.md) | open | `upgrade run` announces again after `upgrade abort` |
| [operations-09](bugs/operations-09-root-commands-lock-out-service.md) | open | Commands run as root leave files that the service user cannot open |
| [operations-12](bugs/operations-12-operator-key-rotation-outage.md) | open | Replacing one operator's TLS key stops trading |
| [record-03-unanswered-login-takes-session](bugs/record-03-unanswered-login-takes-session.md) | open | A login without a reply can take the session |
| [reports-03](bugs/reports-03-income-ignores-page.md) | open | `v1/income` ignores `page` |
| [reports-06](bugs/reports-06-deleveraging-in-public-trades.md) | open | Public trades and candles disagree on deleveraging |
| [reports-08](bugs/reports-08-restart-gateways-with-one-down.md) | open | `cluster restart-gateways` stops the only running gateway |
| [reports-10](bugs/reports-10-client-order-id-reused-in-other-market.md) | open | `GET v1/order` misses an order whose client order id another market has reused |
| [reports-11](bugs/reports-11-registry-settings-ignored.md) | open | `settings.toml` accepts a `[registry]` table that nothing reads |
| [reports-14](bugs/reports-14-statement-of-unknown-account.md) | open | `lucerna statement` prints a zero balance for an unknown account |
| [review-08](bugs/review-08-joining-archive-runs-out-of-heap.md) | open | An archive that joins millions of accounts runs out of heap |
| [clients-01](bugs/clients-01-subscribe-corrupts-watched-book.md) | fixed | Subscribe beside watchBook loses events |
| [clients-02](bugs/clients-02-stream-confirmed-early.md) | fixed | A WebSocket stream misses its first events |
| [clients-03](bugs/clients-03-json-null-parameter.md) | fixed | A JSON null becomes the client order id "null" |
| [clients-04](bugs/clients-04-unread-output.md) | fixed | A connection that does not read exhausts a server's heap |
| [clients-05](bugs/clients-05-rejected-retry.md) | fixed | A web order executes after its retry was rejected |
| [clients-06](bugs/clients-06-lagging-follower-rejects-depth.md) | fixed | A lagging follower ends the depth subscriptions of a new market |
| [clients-06-web](bugs/clients-06-web-silent-stream-after-rejection.md) | fixed | A WebSocket stream stays open after its feed has ended |
| [clients-07](bugs/clients-07-watch-book-loops.md) | fixed | WatchBook loops on a quiet market |
| [clients-08](bugs/clients-08-cut-off-gateway-freezes-feeds.md) | fixed | A gateway that is cut off keeps its subscribers on frozen feeds |
| [clients-08-web](bugs/clients-08-web-stalled-streams.md) | fixed | A gateway that is cut off keeps its WebSocket streams open |
| [clients-09](bugs/clients-09-call-order.md) | fixed | The calls of one connection take effect out of order |
| [clients-10](bugs/clients-10-close-fires-cancel-on-disconnect.md) | fixed | An orderly close fires cancel-on-disconnect |
| [clients-11](bugs/clients-11-revoked-key-reads.md) | fixed | A revoked key reads at a gateway that was paused |
| [core-04](bugs/core-04-stale-clock-samples-after-pause.md) | fixed | After a pause, expired orders trade and expired requests execute |
| [core-08](bugs/core-08-segments-of-another-operator.md) | fixed | An operator accepts another operator's log files |
| [engine-01](bugs/engine-01-cache-outlives-clock-step.md) | fixed | After a brief clock step, a restart changes acknowledged results |
| [engine-02](bugs/engine-02-haircut-without-gain.md) | fixed | A haircut takes a deposit that gained nothing |
| [engine-03](bugs/engine-03-no-grace-after-gateway-outage.md) | fixed | An outage of the gateways starts no grace period |
| [engine-04](bugs/engine-04-fund-released-during-settlement.md) | fixed | The fund can withdraw the cover of a deficit while a market settles |
| [engine-05](bugs/engine-05-settlement-skips-gain-hold.md) | fixed | A final funding and a settlement leave a deficit that nobody pays |
| [engine-06](bugs/engine-06-leverage-change-keeps-basis.md) | fixed | A change of leverage lets two accounts drain the fund at a constant index |
| [engine-07](bugs/engine-07-order-trades-after-dead-man-deadline.md) | fixed | After an outage, an order trades long after the deadline of its dead-man switch |
| [handoff-01](bugs/handoff-01-archive-stalls-at-commit.md) | fixed | An archive stops one entry before `COMMIT` |
| [handoff-02](bugs/handoff-02-handoff-to-full-disk.md) | fixed | A handoff to a cluster without log space |
| [handoff-06](bugs/handoff-06-commit-never-imported.md) | fixed | Two followers without gateways leave no active cluster |
| [handoff-07](bugs/handoff-07-cut-off-standby-reported-ready.md) | fixed | A cut-off standby reports `READY` with a lag of 0 |
| [handoff-08](bugs/handoff-08-distant-cluster-never-imports-commit.md) | fixed | A distant cluster never imports `COMMIT` |
| [kb01](bugs/kb01-claim-paid-twice.md) | fixed | Two old copies of the registry are trusted after 2 s |
| [kb04](bugs/kb04-margin-passed-beside-stale-position.md) | fixed | An account with a stale position passes its maintenance margin to a colluder |
| [kb06](bugs/kb06-accept-loss-drops-deposit.md) | fixed | An accepted loss never credits a confirmed deposit |
| [kb07](bugs/kb07-resubmission-overtakes-cancel.md) | fixed | A resubmitted order executes after a later cancellation |
| [kb07-web](bugs/kb07-web-ignored-parameters.md) | fixed | Web calls succeed without doing what they say |
| [kb11](bugs/kb11-divergence-forgotten-at-restart.md) | fixed | A new cluster forgets a divergence at a restart |
| [kb12](bugs/kb12-old-rules-without-notice.md) | fixed | A restarted exchange stays on old rules without notice |
| [kb14](bugs/kb14-cut-between-clusters-stops-trading.md) | fixed | A cut after green's report stops trading |
| [kb22](bugs/kb22-mirror-with-unconfirmed-entry.md) | fixed | A mirror image with an unconfirmed entry stops the registry |
| [kb23](bugs/kb23-gap-when-relay-is-lost.md) | fixed | A live subscriber gets a gap when a gateway or relay is lost |
| [kb26-listen-key](bugs/kb26-listen-key-never-expires.md) | fixed | A listen key never expires |
| [ledger-01](bugs/ledger-01-archive-keeps-abandoned-history.md) | fixed | An archive that returns late after a restore serves the abandoned history |
| [ledger-03](bugs/ledger-03-abort-not-reposted.md) | fixed | No withdrawal is paid after an accepted loss revives an aborted upgrade |
| [ledger-04](bugs/ledger-04-unknown-outcome-exit-code.md) | fixed | A deposit that took effect exits with 1 |
| [ledger-06](bugs/ledger-06-new-archive-releases-unarchived-log.md) | fixed | A second archive makes the operators prune entries that no archive has |
| [ledger-07](bugs/ledger-07-reply-without-timeout.md) | fixed | A reply that stops in its body blocks the reader forever |
| [ledger-08](bugs/ledger-08-header-damage.md) | fixed | A flipped bit in the header of one copy stops the registry |
| [ledger-09](bugs/ledger-09-stalled-mirror-blocks-reads.md) | fixed | A change that waits for the mirror blocks every read |
| [ledger-10](bugs/ledger-10-backup-of-damaged-copy.md) | fixed | The backup of a damaged copy succeeds and is unusable |
| [new-clients-03](bugs/new-clients-03-history-read-drops-connection.md) | fixed | A slow read drops a healthy connection |
| [new-clients-04](bugs/new-clients-04-gateway-start-sends-gap.md) | fixed | A gateway's start sends a gap to the subscribers of other gateways |
| [new-clients-05](bugs/new-clients-05-depth-starts-with-old-snapshot.md) | fixed | A depth subscription starts with an old snapshot |
| [new-clients-06](bugs/new-clients-06-subscribe-returns-early.md) | fixed | Subscribe returns before the stream runs |
| [new-clients-07](bugs/new-clients-07-cancel-all-overtakes-batch.md) | fixed | `DELETE allOpenOrders` overtakes an earlier batch that names a new market |
| [new-core-02](bugs/new-core-02-stalled-volume-hangs-gateway.md) | fixed | A stalled data volume hangs the whole gateway |
| [new-core-04](bugs/new-core-04-declare-lost-before-registered-checkpoint.md) | fixed | Declare-lost resumes from before a registered checkpoint |
| [new-handoff-01](bugs/new-handoff-01-slow-disk-deposes-leader.md) | fixed | With one operator down, a slow disk deposes every leader |
| [new-money-01](bugs/new-money-01-several-positions-cannot-close.md) | fixed | A solvent account with several positions cannot close any of them |
| [new-ops-01](bugs/new-ops-01-certificate-of-the-lost-history.md) | fixed | `restore` copies a certificate of the lost history |
| [new-ops-02](bugs/new-ops-02-archive-restore-with-a-registry-backup.md) | fixed | `restore` refuses an intact archive if the registry runs on a backup |
| [new-ops-03](bugs/new-ops-03-bit-flip-drops-intact-blocks.md) | fixed | One flipped bit in an archive's open file drops every block after it |
| [new-ops-04](bugs/new-ops-04-operator-from-before-a-restore.md) | fixed | An operator from before a restore overwrites the restored log |
| [new-ops-06](bugs/new-ops-06-abort-impossible-without-registry.md) | fixed | `upgrade abort` fails while the registry is down |
| [new-ops-07](bugs/new-ops-07-log-kept-for-an-archive.md) | fixed | `restore` drops the log that the source kept for a lagging archive |
| [new-ops-08](bugs/new-ops-08-damaged-last-block-stops-archive.md) | fixed | A flipped bit in the last sealed block stops the archive at every start |
| [new-ops-09](bugs/new-ops-09-archive-on-empty-volume.md) | fixed | The only archive starts once without its volume, and the history gets a hole |
| [new-record-01](bugs/new-record-01-recovery-with-long-round-trip.md) | fixed | Recovery never ends while a round trip exceeds the election timeout |
| [new-record-02](bugs/new-record-02-stalled-disk-blocks-rejoin.md) | fixed | A stalled or full disk keeps a restarted operator from voting |
| [new-record-03](bugs/new-record-03-snapshot-download-discards-slow-replies.md) | fixed | A snapshot download discards replies that take over 100 ms |
| [new-record-04](bugs/new-record-04-stalled-follower-blocks-handover.md) | fixed | A follower with a stalled disk stays the chosen successor |
| [new-record-05](bugs/new-record-05-blocked-leader-keeps-leading.md) | fixed | A leader that a stalled disk keeps from committing goes on leading |
| [new-registry-02](bugs/new-registry-02-backup-before-upgrade.md) | fixed | No withdrawal is paid after an accepted loss of a completed upgrade |
| [new-registry-03](bugs/new-registry-03-only-archive-never-counts.md) | fixed | After a damaged block and a restart, the only archive no longer counts |
| [new-registry-04](bugs/new-registry-04-no-cluster-receipt-after-upgrade.md) | fixed | After an upgrade the operators hold no cluster receipt |
| [new-registry-05](bugs/new-registry-05-runbook-waits-for-deposit-number.md) | fixed | The runbook for lost entries waits for a number that never comes |
| [new-registry-08](bugs/new-registry-08-repair-forgotten-at-restart.md) | fixed | A second restart keeps an archive from repairing a damaged block |
| [new-sdk-01](bugs/new-sdk-01-old-resume-causes-gap-for-others.md) | fixed | A resume that is too old causes a gap for other resumes |
| [new-sdk-02](bugs/new-sdk-02-watched-book-outlives-unsubscribe.md) | fixed | WatchBook reports the book from before an unsubscribe |
| [new-sdk-03](bugs/new-sdk-03-snapshot-of-latest-depth-subscription-dropped.md) | fixed | The SDK drops the snapshot of the latest subscribeDepth call |
| [new-sdk-04](bugs/new-sdk-04-feed-stall-close-cancels-orders.md) | fixed | The close of a stalled feed cancels a session's orders |
| [new-web-01](bugs/new-web-01-cancel-read-budget.md) | fixed | A cancel with a symbol is refused by the read budget |
| [new-web-02](bugs/new-web-02-pipelined-cancels.md) | fixed | Pipelined cancels with a symbol get later calls refused |
| [new-web-03](bugs/new-web-03-rejections-block-orders.md) | fixed | Rejected web orders lock an account out |
| [new-web-04](bugs/new-web-04-parameter-rules.md) | fixed | Two parameter rules of the manual do not hold |
| [operations-01](bugs/operations-01-interrupted-restore.md) | fixed | An interrupted restore truncates its own source |
| [operations-02](bugs/operations-02-restore-from-a-standby.md) | fixed | A restore from a standby reports success, and the exchange never trades |
| [operations-05](bugs/operations-05-restore-discards-receipt.md) | fixed | A restore hides an old registry |
| [operations-08](bugs/operations-08-leak-runbook-keeps-secret.md) | fixed | The runbook for a leaked master secret keeps it during a rotation |
| [operations-10](bugs/operations-10-replaced-host-lacks-history-id.md) | fixed | A host that is replaced after a restore votes, but no gateway uses it |
| [operations-11](bugs/operations-11-false-checkpoint-alarm-after-restore.md) | fixed | After a restore every operator raises the "false checkpoint" alarm |
| [operations-13](bugs/operations-13-repeated-upgrade-run-orphans-cluster.md) | fixed | A repeated `upgrade run` creates a cluster that can never take over |
| [operations-14](bugs/operations-14-rollback-after-restore-stops-trading.md) | fixed | A handoff to a cluster that the gateways refuse |
| [record-01](bugs/record-01-message-delay-fires-timers-early.md) | fixed | A message delay between operators makes timers run fast |
| [record-02](bugs/record-02-stream-times-of-1970.md) | fixed | Market streams carry times in January 1970 |
| [record-03](bugs/record-03-refused-login-executes.md) | fixed | A refused login executes later |
| [reports-00](bugs/reports-00-restore-from-a-standby.md) | fixed | `restore` from a standby operator reports success, and the exchange never resumes |
| [reports-01](bugs/reports-01-ccxt-websocket-parameters.md) | fixed | CCXT's orders over WebSocket are refused with its own parameters |
| [reports-04](bugs/reports-04-batch-in-query-string.md) | fixed | Binance's SDK cannot send a batch of 100 orders |
| [reports-05](bugs/reports-05-leverage-off-by-one.md) | fixed | A market listed with the leverage 75 reports 74 |
| [reports-07](bugs/reports-07-depth-after-mass-cancel.md) | fixed | `v1/depth` shows orders after their mass cancel was acknowledged |
| [reports-09](bugs/reports-09-book-ticker-of-all-markets.md) | fixed | `v1/ticker/bookTicker` needs a symbol |
| [reports-12](bugs/reports-12-stale-rate-limit.md) | fixed | A changed rate limit does not reach a REST client |
| [reports-13](bugs/reports-13-restore-with-a-standby-present.md) | fixed | After a restore during an upgrade, `cluster up` fails on the standby's disks |
| [review-02](bugs/review-02-one-frame-retires-cluster.md) | fixed | One frame retires the cluster for good |
| [review-03](bugs/review-03-calls-without-deadline.md) | fixed | Calls to the registry and its mirror can block forever |
| [review-05](bugs/review-05-response-order.md) | fixed | A pipelined order gets the response to another request |
| [review-06](bugs/review-06-pipeline-depth.md) | fixed | A long pipeline is closed, and its orders execute without a response |
| [review-07](bugs/review-07-pinned-key-ignored.md) | fixed | Anonymous clients ignore the registry's pinned key |
| [review-09](bugs/review-09-smaller-archive-faults.md) | fixed | Four smaller faults in the archive |
