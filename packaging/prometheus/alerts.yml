# Each alert has an entry in docs/runbook.md.
groups:
  - name: crosscut
    rules:
      - alert: CrosscutBackupStale
        expr: |
          min by (cluster_id) (crosscut_cut_age_seconds) >= 1
          unless on (cluster_id) crosscut_backup_state{state=~"diverged|promoted"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No saved cut is proven to be under 1 s old (bound: {{ $value | humanizeDuration }})"
          runbook: docs/runbook.md#crosscutbackupstale

      - alert: CrosscutSourceDiverged
        expr: max by (cluster_id, source) (crosscut_source_diverged) == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.source }} has lost acknowledged writes, so no cut is saved"
          runbook: docs/runbook.md#crosscutsourcediverged

      - alert: CrosscutCutsFlagged
        expr: max by (cluster_id) (crosscut_cuts_flagged) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "New cuts may not be causally closed, so they confirm no wait"
          runbook: docs/runbook.md#crosscutcutsflagged

      - alert: CrosscutWritesLost
        expr: max by (cluster_id) (crosscut_loss_alerts) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Production has lost acknowledged writes, or a copy of a source has accepted some"
          runbook: docs/runbook.md#crosscutwriteslost

      - alert: CrosscutCutsLost
        expr: max by (cluster_id) (crosscut_lost_ranges) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No reachable standby has an intact copy of some saved cuts"
          runbook: docs/runbook.md#crosscutcutslost

      - alert: CrosscutGroupWithoutQuorum
        expr: max by (cluster_id, group) (crosscut_group_storing_nodes) < 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Fewer than two standbys of group {{ $labels.group }} store new data"
          runbook: docs/runbook.md#crosscutgroupwithoutquorum

      - alert: CrosscutPromotedWithoutBackup
        expr: max by (cluster_id) (crosscut_backup_state{state="promoted"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The promoted services are not backed up"
          runbook: docs/runbook.md#crosscutpromotedwithoutbackup

      - alert: CrosscutStatusUnavailable
        expr: |
          count by (cluster_id) (present_over_time(up{job="crosscut"}[1h]))
          unless on (cluster_id) crosscut_status_readable == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No catalog node reports the age of the backup"
          runbook: docs/runbook.md#crosscutstatusunavailable

      - alert: CrosscutMonitoringSilent
        expr: absent(crosscut_node_ready)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Prometheus receives no Crosscut metrics"
          runbook: docs/runbook.md#crosscutmonitoringsilent

      - alert: CrosscutCertificateExpiryImminent
        expr: |
          min by (cluster_id, node) (crosscut_certificate_expiry_timestamp_seconds) - time() < 7 * 86400
        labels: { severity: critical }
        annotations:
          summary: "The certificate of {{ $labels.node }} expires within 7 days, or has expired"
          runbook: docs/runbook.md#crosscutcertificateexpiryimminent

      - alert: CrosscutCertificateExpiring
        expr: |
          min by (cluster_id, node) (crosscut_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.node }} expires within 30 days"
          runbook: docs/runbook.md#crosscutcertificateexpiring

      - alert: CrosscutBackupOftenStale
        expr: min by (cluster_id) (avg_over_time(crosscut_cut_stale_ratio[10m])) > 0.05
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The age reaches 1 s in {{ $value | humanizePercentage }} of all seconds"
          runbook: docs/runbook.md#crosscutbackupoftenstale

      - alert: CrosscutNodeNotWorking
        expr: max by (cluster_id, member) (crosscut_member_working) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The standbys do not see {{ $labels.member }} working"
          runbook: docs/runbook.md#crosscutnodenotworking

      - alert: CrosscutNodeNotScraped
        expr: max by (cluster_id, node) (up{job="crosscut"}) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.node }}"
          runbook: docs/runbook.md#crosscutnodenotscraped

      - alert: CrosscutAgentWithoutSpare
        expr: max by (cluster_id, node) (crosscut_agent_spare) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has no warm spare"
          runbook: docs/runbook.md#crosscutagentwithoutspare

      - alert: CrosscutStandbyFull
        expr: max by (cluster_id, node) (crosscut_standby_full) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} stores no new data"
          runbook: docs/runbook.md#crosscutstandbyfull

      - alert: CrosscutStandbyDiskFilling
        expr: |
          max by (cluster_id, node) (crosscut_standby_used_bytes / crosscut_standby_limit_bytes) > 0.55
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} uses {{ $value | humanizePercentage }} of its disk limit"
          runbook: docs/runbook.md#crosscutstandbydiskfilling

      - alert: CrosscutSourceBacklogHigh
        expr: |
          max by (cluster_id, node) (
            2 * crosscut_standin_backlog_bytes > crosscut_standin_backlog_limit_bytes
            or 2 * crosscut_standin_backlog_bytes > crosscut_disk_free_bytes
          )
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The backlog of {{ $labels.node }} approaches the size at which it is dropped"
          runbook: docs/runbook.md#crosscutsourcebackloghigh
