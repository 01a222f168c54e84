# Journal

The files in this directory record design decisions. `bugs/` has one file for each bug: who found it, its cause, the fix with its
cost, and its test. An id that starts with `new-`, `found-`, `third-`, `fourth-`, `fifth-` or `lead-` names a bug that was found while the others were being fixed.
The state "open" includes a bug whose remainder is an [inherent limit](../docs/guarantees.md#other-inherent-limits) or exists only with an [earlier release](../docs/compatibility.md).

| Id | State | Bug |
| --- | --- | --- |
| [engine-01-unchecked-replay-tail](bugs/engine-01-unchecked-replay-tail.md) | open | The check of a replay omits the last released outputs |
| [fifth-audit-02](bugs/fifth-audit-02-late-answer-with-stalled-majority.md) | fixed | A request waits over 1 s for its answer while a majority's disks are stalled |
| [fifth-sdk-05](bugs/fifth-sdk-05-partial-ticker-during-replay.md) | fixed | A restarted gateway serves a partial ticker while fills are replayed |
| [fifth-servers-01](bugs/fifth-servers-01-accept-loss-exceeds-mirror-body.md) | fixed | A very large loss cannot be accepted with a separate mirror |
| [fifth-time-02](bugs/fifth-time-02-expired-deferral-deadline.md) | fixed | A stop with an expired deferral deadline does not wait |
| [fourth-audit-01](bugs/fourth-audit-01-new-cluster-not-healthy.md) | open | New clusters do not become healthy in the long audit |
| [fourth-ops-02](bugs/fourth-ops-02-repeated-deposit-executes-twice.md) | open | A deposit that is repeated after an upgrade and an accepted loss executes again |
| [kb03](bugs/kb03-both-sides-of-a-gap.md) | open | One owner of a long and a short gains the insurance fund in a price gap |
| [kb05](bugs/kb05-reused-and-late-ids.md) | fixed | A reused client order id is taken for a retry, and a late retry for a new order |
| [kb07-cancel-symbol](bugs/kb07-cancel-symbol-key-without-read-scope.md) | open | A cancel can ignore its symbol |
| [kb08](bugs/kb08-orders-after-mass-cancel.md) | open | Mass-cancelled orders are still read, and other orders are rejected against them |
| [kb14-cut-in-upgrade-from-a-release](bugs/kb14-cut-in-upgrade-from-a-release.md) | open | A cut after `COMMIT` stops an upgrade from a released version |
| [kb15](bugs/kb15-handoff-on-starved-cpus.md) | open | Handoffs abort or pause for too long on a busy machine |
| [starved-leader-disconnects](bugs/starved-leader-disconnects.md) | open | Clients are disconnected while operators wait long for a CPU |
| [kb16](bugs/kb16-failover-with-raised-timeout.md) | fixed | A failover exceeds 300 ms while the election timeout is still raised |
| [kb17](bugs/kb17-refusals-under-capacity.md) | open | Orders under capacity are refused with a majority up |
| [kb18](bugs/kb18-false-no-majority.md) | open | Slow operators are reported as a lost majority |
| [kb20](bugs/kb20-engine-exception-stops-all-operators.md) | fixed | An exception in the engine stops every operator at every restart |
| [kb23-long-replay](bugs/kb23-long-replay.md) | open | An account's resume of over 131,072 events gets a gap although the operator holds them |
| [kb25](bugs/kb25-inputs-without-trader-signature.md) | open | Inputs carry no trader's signature |
| [kb27](bugs/kb27-restore-revives-revoked-keys.md) | open | A restore makes revoked keys valid again |
| [lead-stop-cancelled](bugs/lead-stop-cancelled-after-outage.md) | fixed | A stop order is cancelled with `MARGIN` after a gap in the prices |
| [new-clients-01](bugs/new-clients-01-order-goes-to-renamed-market.md) | open | A REST order goes to the wrong market after its symbol has moved |
| [new-web-05](bugs/new-web-05-pipelined-amends-refuse-later-calls.md) | open | Pipelined amends and algo cancels get later calls refused |
| [record-03-unanswered-login-takes-session](bugs/record-03-unanswered-login-takes-session.md) | open | A login without a reply can take the session |
| [review-02-false-claim-after-recovery](bugs/review-02-false-claim-after-recovery.md) | open | A gateway's false report of the announced generation retires an operator |
| [stall-five-operators](bugs/stall-five-operators.md) | open | With five operators, one load thread fell 40 to 49 s behind |
| [stall-reconnect-storm](bugs/stall-reconnect-storm.md) | open | Refusals and a late answer when most clients reconnect at once |
| [x6-silent-gateway](bugs/x6-silent-gateway.md) | open | Cancel-on-disconnect fires up to 5 s late after a gateway's death |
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
| [kb10](bugs/kb10-history-lost-in-long-archive-outage.md) | fixed | History is lost for good while all archives are down |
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
