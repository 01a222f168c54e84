# Prometheus alert rules. Scrape each status port every 5 s, in the jobs lucerna-operator-G (one for each cluster
# generation G), lucerna-gateway and lucerna-registry.
groups:
  - name: lucerna
    rules:
      - alert: LucernaNoAcknowledgments
        expr: >-
          max(lucerna_gateway_oldest_input_age_ms) > 1000
          or max(lucerna_gateway_has_leader) == 0
        for: 0s
        labels: { severity: critical }
        annotations:
          summary: "A request has waited over 1 s, or no gateway has a leader."
          runbook: docs/runbooks.md#majority-lost
      - alert: LucernaOperatorsMissing
        expr: >-
          count by (job) (up{job=~"lucerna-operator.*"}) - sum by (job) (lucerna_is_recovered)
          >= floor((count by (job) (up{job=~"lucerna-operator.*"}) - 1) / 2)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "One more failure loses the majority."
          runbook: docs/runbooks.md#leader-lost
      - alert: LucernaServerDown
        expr: >-
          up{job=~"lucerna-.*"} == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/runbooks.md#leader-lost
      - alert: LucernaDigestMismatch
        expr: >-
          delta(lucerna_divergences[15m]) > 0
        for: 0s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} was outvoted on a hash or a digest, or failed the audit."
          runbook: docs/runbooks.md#digest-split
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
          max(lucerna_epoch and lucerna_is_leader == 1) - max(lucerna_registry_latest_epoch) > 2
          or absent(lucerna_registry_latest_epoch)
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
          summary: "A copy of the registry's journal is unavailable, so deposits, claims and checkpoints wait."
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
          delta(lucerna_handoffs_aborted[15m]) > 0 and lucerna_is_leader == 1
        for: 0s
        labels: { severity: warning }
        annotations:
          summary: "A handoff was aborted."
          runbook: docs/runbooks.md#aborted-upgrade
      - alert: LucernaIndexStale
        expr: >-
          max(lucerna_exchange_stale_markets) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Liquidations and triggers are paused in {{ $value }} markets."
          runbook: docs/runbooks.md#index-stale
      - alert: LucernaLogSpaceLow
        expr: >-
          lucerna_log_free_bytes < 512 * 1024 * 1024
          or (predict_linear(lucerna_log_free_bytes[30m], 3600) < 0
          and on () max(lucerna_epoch and lucerna_is_leader == 1) - max(lucerna_registry_latest_epoch) > 2)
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
      - alert: LucernaOperatorAlarm
        expr: >-
          lucerna_alarms > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lists an alarm in its status."
          runbook: docs/runbooks.md#leader-lost
