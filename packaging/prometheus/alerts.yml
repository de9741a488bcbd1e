# Each alert has an entry in docs/guides/runbook.md.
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
          runbook: docs/guides/runbook.md#crosscutbackupstale

      - alert: CrosscutSourceDiverged
        expr: max by (cluster_id, source) (crosscut_source_diverged) == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.source }} has lost acknowledged writes, so no cut is saved"
          runbook: docs/guides/runbook.md#crosscutsourcediverged

      - alert: CrosscutCutsFlagged
        expr: max by (cluster_id) (crosscut_cuts_flagged) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "New cuts may not be causally closed, so they confirm no wait"
          runbook: docs/guides/runbook.md#crosscutcutsflagged

      - alert: CrosscutWritesLost
        expr: max by (cluster_id) (crosscut_loss_alerts) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Production has lost acknowledged writes, or a copy of a source has accepted some"
          runbook: docs/guides/runbook.md#crosscutwriteslost

      - alert: CrosscutCutsLost
        expr: max by (cluster_id) (crosscut_lost_ranges) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No reachable standby has an intact copy of some saved cuts"
          runbook: docs/guides/runbook.md#crosscutcutslost

      - alert: CrosscutGroupWithoutQuorum
        expr: max by (cluster_id, group) (crosscut_group_storing_nodes) < 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Fewer than two standbys of group {{ $labels.group }} store new data"
          runbook: docs/guides/runbook.md#crosscutgroupwithoutquorum

      - alert: CrosscutPromotedWithoutBackup
        expr: max by (cluster_id) (crosscut_backup_state{state="promoted"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The promoted services are not backed up"
          runbook: docs/guides/runbook.md#crosscutpromotedwithoutbackup

      - alert: CrosscutStatusUnavailable
        expr: |
          count by (cluster_id) (present_over_time(up{job="crosscut"}[1h]))
          unless on (cluster_id) crosscut_status_readable == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No catalog node reports the age of the backup"
          runbook: docs/guides/runbook.md#crosscutstatusunavailable

      - alert: CrosscutMonitoringSilent
        expr: absent(crosscut_node_ready)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Prometheus receives no Crosscut metrics"
          runbook: docs/guides/runbook.md#crosscutmonitoringsilent

      - alert: CrosscutCertificateExpiryImminent
        expr: |
          min by (cluster_id, node) (crosscut_certificate_expiry_timestamp_seconds) - time() < 7 * 86400
        labels: { severity: critical }
        annotations:
          summary: "The certificate of {{ $labels.node }} expires within 7 days, or has expired"
          runbook: docs/guides/runbook.md#crosscutcertificateexpiryimminent

      - alert: CrosscutCertificateExpiring
        expr: |
          min by (cluster_id, node) (crosscut_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.node }} expires within 30 days"
          runbook: docs/guides/runbook.md#crosscutcertificateexpiring

      - alert: CrosscutBackupOftenStale
        expr: min by (cluster_id) (avg_over_time(crosscut_cut_stale_ratio[10m])) > 0.05
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The age reaches 1 s in {{ $value | humanizePercentage }} of all seconds"
          runbook: docs/guides/runbook.md#crosscutbackupoftenstale

      - alert: CrosscutNodeNotWorking
        expr: max by (cluster_id, member) (crosscut_member_working) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The standbys do not see {{ $labels.member }} working"
          runbook: docs/guides/runbook.md#crosscutnodenotworking

      - alert: CrosscutNodeNotScraped
        expr: max by (cluster_id, node) (up{job="crosscut"}) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.node }}"
          runbook: docs/guides/runbook.md#crosscutnodenotscraped

      - alert: CrosscutAgentWithoutSpare
        expr: max by (cluster_id, node) (crosscut_agent_spare) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has no warm spare"
          runbook: docs/guides/runbook.md#crosscutagentwithoutspare

      - alert: CrosscutArchiveFailing
        expr: max by (cluster_id) (crosscut_archive_failing) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Cuts are not being archived, so the standbys will fill"
          runbook: docs/guides/runbook.md#crosscutarchivefailing

      - alert: CrosscutFollowerLagging
        expr: min by (cluster_id, location) (crosscut_follower_lagging) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The follower of {{ $labels.location }} has stopped or is behind"
          runbook: docs/guides/runbook.md#crosscutfollowerlagging

      # Queues can lengthen a round trip, so one short sample in 10 minutes suffices.
      - alert: CrosscutBackupInSameRegion
        expr: max by (cluster_id) (max_over_time(crosscut_source_in_standby_region[10m])) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Production and its backup share a region"
          runbook: docs/guides/runbook.md#crosscutbackupinsameregion

      - alert: CrosscutStandbyFull
        expr: max by (cluster_id, node) (crosscut_standby_full) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} stores no new data"
          runbook: docs/guides/runbook.md#crosscutstandbyfull

      - alert: CrosscutStandbyDiskFilling
        expr: |
          max by (cluster_id, node) (crosscut_standby_used_bytes / crosscut_standby_limit_bytes) > 0.55
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} uses {{ $value | humanizePercentage }} of its disk limit"
          runbook: docs/guides/runbook.md#crosscutstandbydiskfilling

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
          runbook: docs/guides/runbook.md#crosscutsourcebackloghigh
