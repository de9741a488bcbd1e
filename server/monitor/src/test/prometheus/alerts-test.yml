rule_files:
  - ../../../../../packaging/prometheus/alerts.yml

evaluation_interval: 1m

tests:
  - name: a stale or unproven age fires, but not a short spike or the view of one node
    interval: 1m
    input_series:
      - &node_ready { series: crosscut_node_ready, values: 1x60 }
      - series: 'crosscut_cut_age_seconds{cluster_id="a", node="n"}'
        values: 0.2 9 0.2 0.2 5 65 0.2 Inf Inf
      - series: 'crosscut_cut_age_seconds{cluster_id="a", node="m"}'
        values: 0.2 9 9 69 5 65 0.2 Inf Inf
    promql_expr_test:
      - expr: &firing_alerts count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 3m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 5m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutBackupStale", cluster_id="a"}' }
      - expr: *firing_alerts
        eval_time: 6m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 8m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutBackupStale", cluster_id="a"}' }
    alert_rule_test:
      - eval_time: 5m
        alertname: CrosscutBackupStale
        exp_alerts:
          - exp_labels: { cluster_id: a, severity: critical }
            exp_annotations:
              summary: "No saved cut is proven to be under 1 s old (bound: 1m 5s)"
              runbook: docs/guides/runbook.md#crosscutbackupstale

  - name: a divergence and a promotion replace the alert for staleness
    interval: 1m
    input_series:
      - *node_ready
      - series: 'crosscut_cut_age_seconds{cluster_id="a"}'
        values: 60+60x5
      - series: 'crosscut_backup_state{cluster_id="a", state="diverged"}'
        values: 1 1 0 0
      - series: 'crosscut_source_diverged{cluster_id="a", source="s"}'
        values: 1 1 0 0
      - series: 'crosscut_backup_state{cluster_id="a", state="promoted"}'
        values: 0 0 1 1
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 1m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutSourceDiverged", cluster_id="a", source="s"}' }
      - expr: *firing_alerts
        eval_time: 3m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutPromotedWithoutBackup", cluster_id="a"}' }

  - name: lost cuts
    interval: 1m
    input_series:
      - *node_ready
      - series: 'crosscut_cut_age_seconds{cluster_id="a"}'
        values: 0.2x5
      - series: 'crosscut_lost_ranges{cluster_id="a"}'
        values: 0 1 1 1
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 3m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutCutsLost", cluster_id="a"}' }

  - name: nodes that stop answering
    interval: 1m
    input_series:
      - series: 'up{cluster_id="a", job="crosscut", node="n"}'
        values: 1 1 0x5
      - series: 'crosscut_status_readable{cluster_id="a"}'
        values: 1 1 stale
      - series: 'crosscut_node_ready{cluster_id="a"}'
        values: 1 1 stale
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 1m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 4m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutStatusUnavailable", cluster_id="a"}' }
          - { value: 1, labels: '{alertname="CrosscutNodeNotScraped", cluster_id="a", node="n"}' }
          - { value: 1, labels: '{alertname="CrosscutMonitoringSilent"}' }

  - name: one of two clusters disappears from the targets
    interval: 1m
    input_series:
      - *node_ready
      - series: 'up{cluster_id="a", job="crosscut"}'
        values: 1 stale
      - series: 'crosscut_status_readable{cluster_id="a"}'
        values: 1 stale
      - series: 'up{cluster_id="b", job="crosscut"}'
        values: 1x10
      - series: 'crosscut_status_readable{cluster_id="b"}'
        values: 1x10
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 0m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 10m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutStatusUnavailable", cluster_id="a"}' }

  - name: a standby that answers but cannot read the status
    interval: 1m
    input_series:
      - *node_ready
      - series: 'up{cluster_id="a", job="crosscut"}'
        values: 1x5
      - series: 'crosscut_status_readable{cluster_id="a"}'
        values: 1 1 0 0
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 1m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 3m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutStatusUnavailable", cluster_id="a"}' }

  - name: a certificate with 31, 29 and 6 days left, then renewed
    interval: 1m
    input_series:
      - *node_ready
      - series: 'crosscut_certificate_expiry_timestamp_seconds{cluster_id="a", node="n"}'
        values: 2678400 2505600 518400 31536000
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 0m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 1m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutCertificateExpiring", cluster_id="a", node="n"}' }
      - expr: *firing_alerts
        eval_time: 2m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutCertificateExpiring", cluster_id="a", node="n"}' }
          - { value: 1, labels: '{alertname="CrosscutCertificateExpiryImminent", cluster_id="a", node="n"}' }
      - expr: *firing_alerts
        eval_time: 3m
        exp_samples: []

  - name: repeated spikes between scrapes fire, but not one incident
    interval: 1m
    input_series:
      - *node_ready
      - series: 'crosscut_cut_stale_ratio{cluster_id="a"}'
        values: 0.1x30
      - series: 'crosscut_cut_stale_ratio{cluster_id="b"}'
        values: 1 1 0x30
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 14m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 16m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutBackupOftenStale", cluster_id="a"}' }

  - name: the loss of one standby, then of a second
    interval: 1m
    input_series:
      - *node_ready
      - series: 'crosscut_member_working{cluster_id="a", member="n"}'
        values: 0x10
      - series: 'crosscut_member_working{cluster_id="a", member="m"}'
        values: 1x10
      - series: 'crosscut_group_storing_nodes{cluster_id="a", group="2"}'
        values: 2x5 1x5
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 4m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 5m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutNodeNotWorking", cluster_id="a", member="n"}' }
      - expr: *firing_alerts
        eval_time: 7m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutNodeNotWorking", cluster_id="a", member="n"}' }
          - { value: 1, labels: '{alertname="CrosscutGroupWithoutQuorum", cluster_id="a", group="2"}' }

  - name: a report of lost writes fires until it is acknowledged
    interval: 1m
    input_series:
      - *node_ready
      - series: 'crosscut_loss_alerts{cluster_id="a", node="n"}'
        values: 0 2 2 2 0
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 3m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutWritesLost", cluster_id="a"}' }
      - expr: *firing_alerts
        eval_time: 4m
        exp_samples: []

  - name: flagged cuts fire until they are acknowledged
    interval: 1m
    input_series:
      - *node_ready
      - series: 'crosscut_cuts_flagged{cluster_id="a", node="n"}'
        values: 0 1 1 1 0
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 3m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutCutsFlagged", cluster_id="a"}' }
      - expr: *firing_alerts
        eval_time: 4m
        exp_samples: []

  - name: a spare that takes over and is not replaced
    interval: 1m
    input_series:
      - *node_ready
      - series: 'crosscut_status_readable{cluster_id="a"}'
        values: 1x40
      - series: 'up{cluster_id="a", job="crosscut", instance="first", node="n"}'
        values: 1x19 0x20
      - series: 'up{cluster_id="a", job="crosscut", instance="second", node="n"}'
        values: 1x40
      - series: 'crosscut_agent_spare{cluster_id="a", instance="first", node="n"}'
        values: 0x19 stale
      - series: 'crosscut_agent_spare{cluster_id="a", instance="second", node="n"}'
        values: 1x19 0x20
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 19m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 30m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 36m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutAgentWithoutSpare", cluster_id="a", node="n"}' }

  - name: a follower that restarts, and then stops
    interval: 1m
    input_series:
      - *node_ready
      - series: 'crosscut_follower_lagging{cluster_id="a", node="n", location="host:/warm"}'
        values: 0x4 1x2 0x10 1x20
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 7m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 25m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutFollowerLagging", cluster_id="a", location="host:/warm"}' }

  - name: the archive fails
    interval: 1m
    input_series:
      - *node_ready
      - series: 'crosscut_archive_failing{cluster_id="a", node="n"}'
        values: 0x4 1x20
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 8m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 12m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutArchiveFailing", cluster_id="a"}' }

  - name: production moves into the standby region, and queues hide some samples
    interval: 1m
    input_series:
      - *node_ready
      - series: 'crosscut_source_in_standby_region{cluster_id="a", node="n", source="s"}'
        values: 0x19 1x4 0x4 1x20
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 19m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 36m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutBackupInSameRegion", cluster_id="a"}' }

  - name: a standby that fills
    interval: 1m
    input_series:
      - *node_ready
      - series: 'crosscut_standby_limit_bytes{cluster_id="a", node="n"}'
        values: 100x50
      - series: 'crosscut_standby_used_bytes{cluster_id="a", node="n"}'
        values: 50x19 60x30
      - series: 'crosscut_standby_full{cluster_id="a", node="n"}'
        values: 0x39 1x10
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 19m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 36m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutStandbyDiskFilling", cluster_id="a", node="n"}' }
      - expr: *firing_alerts
        eval_time: 43m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutStandbyDiskFilling", cluster_id="a", node="n"}' }
          - { value: 1, labels: '{alertname="CrosscutStandbyFull", cluster_id="a", node="n"}' }

  - name: a backlog near its limit, then near the free space
    interval: 1m
    input_series:
      - *node_ready
      - series: 'crosscut_standin_backlog_limit_bytes{cluster_id="a", node="n"}'
        values: 100x7
      - series: 'crosscut_disk_free_bytes{cluster_id="a", node="n"}'
        values: 900x5 70 70
      - series: 'crosscut_standin_backlog_bytes{cluster_id="a", node="n"}'
        values: 40 40 60 60 40x3
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 1m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 3m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutSourceBacklogHigh", cluster_id="a", node="n"}' }
      - expr: *firing_alerts
        eval_time: 5m
        exp_samples: []
      - expr: *firing_alerts
        eval_time: 7m
        exp_samples:
          - { value: 1, labels: '{alertname="CrosscutSourceBacklogHigh", cluster_id="a", node="n"}' }
