# Each case compares the whole set of firing alerts. The first defines the series of a healthy exchange.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: a healthy exchange
    interval: 15s
    input_series: [
      &leader { series: 'lucerna_is_leader{job="lucerna-operator-1",instance="operator-1-0"}', values: 1x99 },
      &gateway { series: 'lucerna_gateway_has_leader{job="lucerna-gateway",instance="gateway-0"}', values: 1x99 },
      &generation { series: 'lucerna_gateway_generation{job="lucerna-gateway",instance="gateway-0"}', values: 1x99 },
      &registry { series: 'lucerna_registry_latest_epoch{job="lucerna-registry",instance="registry"}', values: 9x99 },
      &up0 { series: 'up{job="lucerna-operator-1",instance="operator-1-0"}', values: 1x99 },
      &voter0 { series: 'lucerna_is_recovered{job="lucerna-operator-1",instance="operator-1-0"}', values: 1x99 },
      &up1 { series: 'up{job="lucerna-operator-1",instance="operator-1-1"}', values: 1x99 },
      &voter1 { series: 'lucerna_is_recovered{job="lucerna-operator-1",instance="operator-1-1"}', values: 1x99 },
      &up2 { series: 'up{job="lucerna-operator-1",instance="operator-1-2"}', values: 1x99 },
      &voter2 { series: 'lucerna_is_recovered{job="lucerna-operator-1",instance="operator-1-2"}', values: 1x99 },
    ]
    promql_expr_test:
      - expr: &firing count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []

  - name: every operator and gateway goes down at 1m
    interval: 15s
    input_series: [
      *registry,
      { series: 'up{job="lucerna-operator-1",instance="operator-1-0"}', values: 1x3 0x95 },
      { series: 'up{job="lucerna-operator-1",instance="operator-1-1"}', values: 1x3 0x95 },
      { series: 'up{job="lucerna-operator-1",instance="operator-1-2"}', values: 1x3 0x95 },
      { series: 'up{job="lucerna-gateway",instance="gateway-0"}', values: 1x3 0x95 },
      { series: 'lucerna_is_recovered{job="lucerna-operator-1",instance="operator-1-0"}', values: 1x3 stale },
      { series: 'lucerna_is_recovered{job="lucerna-operator-1",instance="operator-1-1"}', values: 1x3 stale },
      { series: 'lucerna_is_recovered{job="lucerna-operator-1",instance="operator-1-2"}', values: 1x3 stale },
      { series: 'lucerna_is_leader{job="lucerna-operator-1",instance="operator-1-0"}', values: 1x3 stale },
      { series: 'lucerna_gateway_has_leader{job="lucerna-gateway",instance="gateway-0"}', values: 1x3 stale },
      { series: 'lucerna_gateway_generation{job="lucerna-gateway",instance="gateway-0"}', values: 1x3 stale },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 55s
        exp_samples: []
      - expr: *firing
        eval_time: 70s
        exp_samples:
          - { labels: '{alertname="LucernaNoLeader",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaNoGateway",severity="critical"}', value: 1 }
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="LucernaNoLeader",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaNoGateway",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaOperatorsMissing",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaServerDown",severity="warning"}', value: 4 }

  - name: Prometheus has no targets
    interval: 15s
    input_series: []
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="LucernaNoLeader",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaNoGateway",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaTargetsMissing",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaCheckpointsLate",severity="critical"}', value: 1 }

  - name: every gateway is down
    interval: 15s
    input_series: [
      *leader, *generation, *registry, *up0, *voter0, *up1, *voter1, *up2, *voter2,
      { series: 'up{job="lucerna-gateway",instance="gateway-0"}', values: 1x3 0x95 },
      { series: 'lucerna_gateway_has_leader{job="lucerna-gateway",instance="gateway-0"}', values: 1x3 stale },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="LucernaNoGateway",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaServerDown",severity="warning"}', value: 1 }

  - name: an operator of the active cluster is down
    interval: 15s
    input_series: [
      *leader, *gateway, *generation, *registry, *up0, *voter0, *up1, *voter1,
      { series: 'up{job="lucerna-operator-1",instance="operator-1-2"}', values: 1x3 0x95 },
      { series: 'lucerna_is_recovered{job="lucerna-operator-1",instance="operator-1-2"}', values: 1x3 stale },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="LucernaOperatorsMissing",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaServerDown",severity="warning"}', value: 1 }

  - name: a standby cluster loses an operator, diverges and replays slowly
    interval: 15s
    input_series: [
      *leader, *gateway, *generation, *registry, *up0, *voter0, *up1, *voter1, *up2, *voter2,
      { series: 'up{job="lucerna-operator-2",instance="operator-2-0"}', values: 1x99 },
      { series: 'up{job="lucerna-operator-2",instance="operator-2-1"}', values: 1x99 },
      { series: 'up{job="lucerna-operator-2",instance="operator-2-2"}', values: 0x99 },
      { series: 'lucerna_is_recovered{job="lucerna-operator-2",instance="operator-2-0"}', values: 1x99 },
      { series: 'lucerna_is_recovered{job="lucerna-operator-2",instance="operator-2-1"}', values: 1x99 },
      { series: 'lucerna_divergences{job="lucerna-operator-2",instance="operator-2-0"}', values: 1x99 },
      { series: 'lucerna_import_lag_ms{job="lucerna-operator-2",instance="operator-2-0"}', values: 5000x99 },
      { series: 'lucerna_executed_requests_total{job="lucerna-operator-2",instance="operator-2-0"}', values: 0+120x99 },
      { series: 'lucerna_gateway_results_total{job="lucerna-gateway",instance="gateway-0"}', values: 0+100x99 },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="LucernaStandbyOperatorsMissing",severity="warning"}', value: 1 }
          - { labels: '{alertname="LucernaStandbyDiverged",severity="warning"}', value: 1 }
          - { labels: '{alertname="LucernaCatchUpSlow",severity="warning"}', value: 1 }
          - { labels: '{alertname="LucernaServerDown",severity="warning"}', value: 1 }

  - name: the new cluster is not scraped after a handoff
    interval: 15s
    input_series: [
      *gateway, *registry, *up0, *voter0, *up1, *voter1, *up2, *voter2,
      { series: 'lucerna_gateway_generation{job="lucerna-gateway",instance="gateway-0"}', values: 1x3 2x95 },
      { series: 'lucerna_is_leader{job="lucerna-operator-1",instance="operator-1-0"}', values: 1x3 0x95 },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="LucernaTargetsMissing",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaNoLeader",severity="critical"}', value: 1 }
    alert_rule_test:
      - alertname: LucernaTargetsMissing
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, job: lucerna-operator-2 }
            exp_annotations:
              summary: Prometheus has no target in the active cluster.
              runbook: docs/runbooks.md#alerts

  - name: a divergence precedes a restart or the first scrape
    interval: 15s
    input_series: [
      *leader, *gateway, *generation, *registry, *up0, *voter0, *up1, *voter1, *up2, *voter2,
      { series: 'lucerna_divergences{job="lucerna-operator-1",instance="operator-1-1"}', values: 0 1 0x97 },
      { series: 'lucerna_divergences{job="lucerna-operator-1",instance="operator-1-2"}', values: 1x3 0x95 },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="LucernaDigestMismatch",severity="critical"}', value: 2 }
      - expr: *firing
        eval_time: 20m
        exp_samples: []

  - name: only a new abort alerts, not the replay of an earlier one
    interval: 15s
    input_series: [
      *leader, *gateway, *generation, *registry, *up0, *voter0, *up1, *voter1, *up2, *voter2,
      { series: 'lucerna_handoffs_aborted{job="lucerna-operator-1",instance="operator-1-0"}', values: 1x19 2x79 },
      { series: 'lucerna_handoffs_aborted{job="lucerna-operator-1",instance="operator-1-1"}', values: 0x3 1x15 2x79 },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="LucernaUpgradeAborted",severity="warning"}', value: 1 }
      - expr: *firing
        eval_time: 21m
        exp_samples: []

  - name: one index is stale, and a gateway without a leader has outdated values
    interval: 15s
    input_series: [
      *leader, *gateway, *generation, *registry, *up0, *voter0, *up1, *voter1, *up2, *voter2,
      { series: 'lucerna_market_is_index_stale{job="lucerna-gateway",instance="gateway-0",market="BTC"}', values: 0x99 },
      { series: 'lucerna_market_is_index_stale{job="lucerna-gateway",instance="gateway-0",market="ETH"}', values: 1x99 },
      { series: 'lucerna_market_is_index_stale{job="lucerna-gateway",instance="gateway-1",market="BTC"}', values: 1x99 },
      { series: 'lucerna_gateway_has_leader{job="lucerna-gateway",instance="gateway-1"}', values: 0x99 },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="LucernaIndexStale",severity="critical"}', value: 1 }
    alert_rule_test:
      - alertname: LucernaIndexStale
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, market: ETH }
            exp_annotations:
              summary: The index of ETH is stale, so its liquidations and triggers are paused.
              runbook: docs/runbooks.md#index-stale

  - name: one price is wrong between two scrapes, and the sources of another market keep disagreeing
    interval: 15s
    input_series: [
      *leader, *gateway, *generation, *registry, *up0, *voter0, *up1, *voter1, *up2, *voter2,
      { series: 'lucerna_market_is_index_unconfirmed{job="lucerna-gateway",instance="gateway-0",market="BTC"}', values: 0x99 },
      { series: 'lucerna_market_unconfirmed_moves{job="lucerna-gateway",instance="gateway-0",market="BTC"}', values: 3x8 4x90 },
      { series: 'lucerna_market_is_index_unconfirmed{job="lucerna-gateway",instance="gateway-0",market="ETH"}', values: 0x40 1x58 },
      { series: 'lucerna_market_unconfirmed_moves{job="lucerna-gateway",instance="gateway-0",market="ETH"}', values: 0x40 1x58 },
    ]
    alert_rule_test:
      - alertname: LucernaIndexUnconfirmed
        eval_time: 1m
        exp_alerts: []
      - alertname: LucernaIndexUnconfirmed
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: warning, market: BTC }
            exp_annotations:
              summary: A source of BTC has reported a move that needed confirmation.
              runbook: docs/runbooks.md#index-unconfirmed
      - alertname: LucernaIndexUnconfirmed
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, market: ETH }
            exp_annotations:
              summary: A source of ETH has reported a move that needed confirmation.
              runbook: docs/runbooks.md#index-unconfirmed

  - name: one market is halted, and then all
    interval: 15s
    input_series: [
      *leader, *gateway, *generation, *registry, *up0, *voter0, *up1, *voter1, *up2, *voter2,
      { series: 'lucerna_market_mode{job="lucerna-gateway",instance="gateway-0",market="BTC"}', values: 3x99 },
      { series: 'lucerna_market_mode{job="lucerna-gateway",instance="gateway-0",market="ETH"}', values: 0x7 3x91 },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="LucernaNoOpenMarket",severity="warning"}', value: 1 }

  - name: the registry is down
    interval: 15s
    input_series: [
      *leader, *gateway, *generation, *up0, *voter0, *up1, *voter1, *up2, *voter2,
      { series: 'lucerna_registry_latest_epoch{job="lucerna-registry",instance="registry"}', values: 9x3 stale },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="LucernaCheckpointsLate",severity="critical"}', value: 1 }

  - name: the registry has no leader, and checkpoints stop
    interval: 15s
    input_series: [
      *leader, *gateway, *generation, *registry, *up0, *voter0, *up1, *voter1, *up2, *voter2,
      { series: 'lucerna_registry_is_healthy{job="lucerna-registry",instance="registry"}', values: 0x99 },
      { series: 'lucerna_epoch{job="lucerna-operator-1",instance="operator-1-0"}', values: 11x7 12x91 },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 90s
        exp_samples:
          - { labels: '{alertname="LucernaRegistryCopyUnavailable",severity="critical"}', value: 1 }
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="LucernaRegistryCopyUnavailable",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaCheckpointsLate",severity="critical"}', value: 1 }

  - name: one archive is down, and then the other falls behind
    interval: 15s
    input_series: [
      *leader, *gateway, *generation, *registry, *up0, *voter0, *up1, *voter1, *up2, *voter2,
      { series: 'up{job="lucerna-archive",instance="archive-0"}', values: 0x99 },
      { series: 'up{job="lucerna-archive",instance="archive-1"}', values: 1x99 },
      { series: 'lucerna_archive_lag_ms{job="lucerna-archive",instance="archive-1"}', values: 500x11 90000x87 },
      { series: 'lucerna_archive_holes{job="lucerna-archive",instance="archive-1"}', values: 0x11 1x87 },
      { series: 'lucerna_alarms{job="lucerna-archive",instance="archive-1"}', values: 0x11 1x87 },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="LucernaServerDown",severity="warning"}', value: 1 }
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="LucernaServerDown",severity="warning"}', value: 1 }
          - { labels: '{alertname="LucernaNoCurrentArchive",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaArchiveHole",severity="warning"}', value: 1 }
          - { labels: '{alertname="LucernaArchiveAlarm",severity="warning"}', value: 1 }

  - name: the only archive is down
    interval: 15s
    input_series: [
      *leader, *gateway, *generation, *registry, *up0, *voter0, *up1, *voter1, *up2, *voter2,
      { series: 'up{job="lucerna-archive",instance="archive-0"}', values: 0x99 },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="LucernaServerDown",severity="warning"}', value: 1 }
          - { labels: '{alertname="LucernaNoCurrentArchive",severity="critical"}', value: 1 }

  - name: the leader's disks are full
    interval: 15s
    input_series: [
      *leader, *gateway, *generation, *registry, *up0, *voter0, *up1, *voter1, *up2, *voter2,
      { series: 'lucerna_log_free_bytes{job="lucerna-operator-1",instance="operator-1-0"}', values: 1000x99 },
      { series: 'lucerna_admission{job="lucerna-operator-1",instance="operator-1-0"}', values: 2x99 },
      { series: 'lucerna_snapshot_io_errors_total{job="lucerna-operator-1",instance="operator-1-0"}', values: 0+1x99 },
      { series: 'lucerna_gateway_oldest_input_age_ms{job="lucerna-gateway",instance="gateway-0"}', values: 2000x99 },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="LucernaLogSpaceLow",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaOrdersRefused",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaSnapshotErrors",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaNoAcknowledgments",severity="critical"}', value: 1 }

  - name: operators report a false checkpoint and a wrong clock
    interval: 15s
    input_series: [
      *leader, *gateway, *generation, *registry, *up0, *voter0, *up1, *voter1, *up2, *voter2,
      { series: 'lucerna_uncomputed_checkpoint_alarms{job="lucerna-operator-1",instance="operator-1-0"}', values: 1x99 },
      { series: 'lucerna_clock_offset_ms{job="lucerna-operator-1",instance="operator-1-1"}', values: -900x99 },
      { series: 'lucerna_alarms{job="lucerna-operator-1",instance="operator-1-1"}', values: 1x99 },
    ]
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="LucernaFalseCheckpoint",severity="critical"}', value: 1 }
          - { labels: '{alertname="LucernaClockOffset",severity="warning"}', value: 1 }
          - { labels: '{alertname="LucernaOperatorAlarm",severity="warning"}', value: 1 }
