# Prometheus alert rules for the jobs of prometheus-targets.json. A server that is down has no series except "up", so a
# rule that must fire during an outage uses absent() or "up". Test with: promtool test rules alerts.test.yml
groups:
  - name: lucerna
    rules:
      # One series, with the job of the cluster that the gateways last sent orders to.
      - record: lucerna:active_cluster
        expr: >-
          label_replace(
          count_values("job", max(max_over_time(lucerna_gateway_generation[1h])) > 0),
          "job", "lucerna-operator-$1", "job", "(.*)")
      # Each cluster's voters in excess of a majority.
      - record: lucerna:spare_operators
        expr: >-
          (sum by (job) (lucerna_is_recovered) or 0 * count by (job) (up{job=~"lucerna-operator-.*"}))
          - floor(count by (job) (up{job=~"lucerna-operator-.*"}) / 2) - 1
      # The epochs since the last registered checkpoint.
      - record: lucerna:unregistered_epochs
        expr: >-
          max(lucerna_epoch and lucerna_is_leader == 1) - max(max_over_time(lucerna_registry_latest_epoch[1d]))
      # The leader's count, because an operator that restarts or joins counts the earlier aborts again.
      - record: lucerna:aborted_handoffs
        expr: >-
          max(lucerna_handoffs_aborted and lucerna_is_leader == 1)
      - alert: LucernaNoLeader
        expr: >-
          absent(lucerna_is_leader == 1)
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "Trading has stopped: no operator leads."
          runbook: docs/runbooks.md#majority-lost
      - alert: LucernaNoGateway
        expr: >-
          absent(lucerna_gateway_has_leader == 1)
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "Trading has stopped: no gateway is up and reaches a leader."
          runbook: docs/runbooks.md#gateways-down
      - alert: LucernaNoAcknowledgments
        expr: >-
          max(lucerna_gateway_oldest_input_age_ms) > 1000
        for: 0s
        labels: { severity: critical }
        annotations:
          summary: "A request has waited over 1 s."
          runbook: docs/runbooks.md#majority-lost
      - alert: LucernaOrdersRefused
        expr: >-
          max(lucerna_admission and lucerna_is_leader == 1) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The leader refuses new orders: its log is full, stalled or overloaded."
          runbook: docs/runbooks.md#disk-full
      - alert: LucernaNoOpenMarket
        expr: >-
          min(lucerna_market_mode and on (instance) lucerna_gateway_has_leader == 1) > 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "No market is open."
          runbook: docs/runbooks.md#markets-closed
      # A gateway without a leader keeps the values that it last read.
      - alert: LucernaIndexStale
        expr: >-
          max by (market) (lucerna_market_is_index_stale and on (instance) lucerna_gateway_has_leader == 1) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The index of {{ $labels.market }} is stale, so its liquidations and triggers are paused."
          runbook: docs/runbooks.md#index-stale
      # The count reveals a wrong price that ended between two scrapes.
      - alert: LucernaIndexUnconfirmed
        expr: >-
          max by (market) (
            (lucerna_market_is_index_unconfirmed > 0 or delta(lucerna_market_unconfirmed_moves[5m]) > 0)
            and on (instance) lucerna_gateway_has_leader == 1)
        labels: { severity: warning }
        annotations:
          summary: "A source of {{ $labels.market }} has reported a move that needed confirmation."
          runbook: docs/runbooks.md#index-unconfirmed
      - alert: LucernaOperatorsMissing
        expr: >-
          lucerna:spare_operators <= 0 and on (job) lucerna:active_cluster
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The active cluster, {{ $labels.job }}, has no operator to spare for a majority."
          runbook: docs/runbooks.md#leader-lost
      - alert: LucernaStandbyOperatorsMissing
        expr: >-
          lucerna:spare_operators <= 0 unless on (job) lucerna:active_cluster and on () lucerna:active_cluster
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.job }}, which is not the active cluster, has no operator to spare for a majority."
          runbook: docs/runbooks.md#aborted-upgrade
      - alert: LucernaServerDown
        expr: >-
          up{job=~"lucerna-.*"} == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/runbooks.md#server-down
      - alert: LucernaTargetsMissing
        expr: >-
          (lucerna:active_cluster unless on (job) up) or absent(up{job=~"lucerna-operator-.*"})
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Prometheus has no target in the active cluster."
          runbook: docs/runbooks.md#alerts
      # The count starts at 0 in each process. An increase would miss a divergence before the first scrape.
      - alert: LucernaDigestMismatch
        expr: >-
          max_over_time(lucerna_divergences[15m]) > 0 and on (job) lucerna:active_cluster
        for: 0s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} was outvoted on a hash or a digest, or failed the audit."
          runbook: docs/runbooks.md#digest-split
      - alert: LucernaStandbyDiverged
        expr: >-
          lucerna_divergences > 0 unless on (job) lucerna:active_cluster
        for: 0s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} computes other results than the active cluster."
          runbook: docs/runbooks.md#aborted-upgrade
      - alert: LucernaFalseCheckpoint
        expr: >-
          lucerna_uncomputed_checkpoint_alarms > 0
        for: 0s
        labels: { severity: critical }
        annotations:
          summary: "The registry holds a checkpoint that {{ $labels.instance }} did not compute."
          runbook: docs/runbooks.md#false-checkpoint
      - alert: LucernaCheckpointsLate
        expr: >-
          lucerna:unregistered_epochs > 2 or absent(lucerna_registry_latest_epoch)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No checkpoint was registered for two epochs, or the registry is down."
          runbook: docs/runbooks.md#registry-down
      - alert: LucernaRegistryCopyUnavailable
        expr: >-
          lucerna_registry_is_healthy == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has no leader or no usable journal, or operators do not confirm its journal."
          runbook: docs/runbooks.md#registry-down
      - alert: LucernaCatchUpSlow
        expr: >-
          max(rate(lucerna_executed_requests_total[1m]) and lucerna_import_lag_ms > 1000)
          < 1.5 * sum(rate(lucerna_gateway_results_total[1m]))
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The new cluster replays at under 1.5 times the live rate."
          runbook: docs/runbooks.md#aborted-upgrade
      - alert: LucernaUpgradeAborted
        expr: >-
          lucerna:aborted_handoffs > min_over_time(lucerna:aborted_handoffs[15m])
        for: 0s
        labels: { severity: warning }
        annotations:
          summary: "A handoff was aborted."
          runbook: docs/runbooks.md#aborted-upgrade
      - alert: LucernaLogSpaceLow
        expr: >-
          lucerna_log_free_bytes < 512 * 1024 * 1024
          or (predict_linear(lucerna_log_free_bytes[30m], 3600) < 0 and on () lucerna:unregistered_epochs > 2)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has under 512 MiB, or under an hour, of log space."
          runbook: docs/runbooks.md#disk-full
      - alert: LucernaSnapshotErrors
        expr: >-
          increase(lucerna_snapshot_io_errors_total[15m]) > 0
        for: 0s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot use its snapshot volume."
          runbook: docs/runbooks.md#disk-full
      - alert: LucernaNoCurrentArchive
        expr: >-
          count(up{job="lucerna-archive"}) unless on () lucerna_archive_lag_ms < 60000
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No archive is up and within a minute of the log, so history can be lost."
          runbook: docs/runbooks.md#archive-behind
      - alert: LucernaArchiveHole
        expr: >-
          lucerna_archive_holes > 0
        for: 0s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks a part of the log."
          runbook: docs/runbooks.md#archive-behind
      - alert: LucernaClockOffset
        expr: >-
          abs(lucerna_clock_offset_ms) > 250
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the cluster's by over 250 ms."
          runbook: docs/runbooks.md#wrong-clock
      - alert: LucernaOperatorAlarm
        expr: >-
          lucerna_alarms{job!="lucerna-archive"} > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lists an alarm in its status."
          runbook: docs/runbooks.md#server-alarm
      - alert: LucernaArchiveAlarm
        expr: >-
          lucerna_alarms{job="lucerna-archive"} > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lists an alarm in its status."
          runbook: docs/runbooks.md#archive-behind
