# Alert rules for Lockvault. They expect the nodes to be scraped as the job "lockvault",
# and "lockvault dashboard --metrics-listen" as any other.
# Rules on a cell's figures drop the node's labels, so that a new leader does not restart their timers.
# No backup is refused for the sake of a new cell that is not yet in use.
groups:
  - name: lockvault
    rules:
      - alert: LockvaultNotScraped
        expr: absent(up{job="lockvault"})
        for: 5m
        labels: {severity: critical}
        annotations: {summary: 'The job "lockvault" has no targets, so no other alert can fire.'}
      - alert: LockvaultNodeDown
        expr: up{job="lockvault"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: 'The node at {{ $labels.instance }} does not answer.'}
      - alert: LockvaultNodeUnwell
        expr: lockvault_node_caught_up == 0 or lockvault_node_problems > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: '{{ $labels.node }} is behind or has a problem. Run lockvault status.'}
      - alert: LockvaultNoNodeAnswers
        expr: max(up{job="lockvault"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: 'No node answers, so backups and restores are refused.'}
      - alert: LockvaultCellSilent
        expr: count by (site) (count by (site, cell) (lockvault_node_caught_up) unless min by (site, cell) (lockvault_node_unused) == 1) < max by (site) (lockvault_node_cells)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: 'No node answers in some cell of {{ $labels.site }}, so backups are refused. Run lockvault status.'}
      - alert: LockvaultTooFewMarks
        expr: sum by (site, cell) (lockvault_node_marking) < max by (site, cell) (lockvault_cell_marks_needed)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: 'Too few nodes of cell {{ $labels.cell }} at {{ $labels.site }} can write their state folders, so no backup is acknowledged. Run lockvault status.'}
      - alert: LockvaultTooFewNodes
        expr: sum by (site, cell) (lockvault_node_caught_up) < 6 unless min by (site, cell) (lockvault_node_unused) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: 'Cell {{ $labels.cell }} of {{ $labels.site }} has fewer than six working nodes, so backups are refused.'}
      - alert: LockvaultCellWithoutLeader
        expr: max by (site, cell) (lockvault_node_leader) == 0 unless min by (site, cell) (lockvault_node_unused) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: 'Cell {{ $labels.cell }} of {{ $labels.site }} has no leader, so backups are refused.'}
      - alert: LockvaultOtherSiteUnreachable
        expr: max by (site, cell) (lockvault_cell_twin_reachable) == 0 unless min by (site, cell) (lockvault_node_unused) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: 'Cell {{ $labels.cell }} of {{ $labels.site }} cannot reach its twin, so backups are refused.'}
      - alert: LockvaultCellsCutApart
        expr: max by (site, cell) (lockvault_cell_neighbours_unreachable) > 0 unless min by (site, cell) (lockvault_node_unused) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: 'Cell {{ $labels.cell }} of {{ $labels.site }} cannot reach some cells of its site, so backups may be refused. Run lockvault status.'}
      - alert: LockvaultTwoClusters
        expr: max(lockvault_node_rival) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: 'Replaced nodes run on as a second cluster, and each lacks the new backups of the other.'}
      - alert: LockvaultDataDegraded
        expr: max by (site, cell) (lockvault_cell_degraded_packs + lockvault_cell_degraded_keys) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: 'Cell {{ $labels.cell }} of {{ $labels.site }} has been short of shards for an hour.'}
      - alert: LockvaultNoRedundancyLeft
        expr: max by (site, cell) (lockvault_cell_worst_missing_shards) >= 2
        for: 5m
        labels: {severity: critical}
        annotations: {summary: 'Cell {{ $labels.cell }} of {{ $labels.site }} cannot spare another node.'}
      - alert: LockvaultDataLost
        expr: max by (site, cell) (lockvault_cell_lost_packs > 0 or lockvault_cell_lost_keys > 0)
        labels: {severity: critical}
        annotations: {summary: 'Cell {{ $labels.cell }} of {{ $labels.site }} has chunks or keys that neither site can read. Run lockvault check.'}
      - alert: LockvaultBackupHeldBack
        expr: max by (site, cell) (lockvault_cell_held_back_backups) > 0
        labels: {severity: critical}
        annotations: {summary: 'Cell {{ $labels.cell }} of {{ $labels.site }} has the only copy of a protected backup. Run lockvault status, and reinstate it.'}
      - alert: LockvaultBackupsParked
        expr: sum by (site) (max by (site, cell) (lockvault_cell_parked_backups)) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: '{{ $labels.site }} has the only copy of {{ $value }} parked backups. Run lockvault status.'}
      - alert: LockvaultSecretsFileUsed
        expr: max(lockvault_cell_credentials_from_secrets) > 0
        labels: {severity: critical}
        annotations: {summary: 'A credential was made from secrets.json, with no approval. Run lockvault status, and find out who did it.'}
      - alert: LockvaultCleanupStalled
        # An idle site runs no cycles, so an old one is no fault by itself.
        expr: max by (site) (lockvault_cell_cleanup_age_seconds) > 3600 and max by (site) (lockvault_cell_cleanup_held_up) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: 'Cleanup at {{ $labels.site }} is held up, and last finished {{ $value | humanizeDuration }} ago.'}
      - alert: LockvaultErasedBytesOverdue
        expr: max by (site, cell) (lockvault_cell_oldest_dead_byte_age_seconds / lockvault_cell_compaction_deadline_seconds) > 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: 'Cell {{ $labels.cell }} of {{ $labels.site }} still holds erased bytes after their deadline. Run lockvault gc --wait.'}
      - alert: LockvaultWrongClock
        expr: abs(lockvault_node_clock_seconds - timestamp(lockvault_node_clock_seconds)) > 60
        for: 10m
        labels: {severity: warning}
        annotations: {summary: 'The clocks of {{ $labels.node }} and Prometheus are over a minute apart.'}
      - alert: LockvaultDiskNearlyFull
        expr: lockvault_node_free_bytes / (lockvault_node_free_bytes + lockvault_node_disk_bytes) < 0.15
        for: 15m
        labels: {severity: warning}
        annotations: {summary: '{{ $labels.node }} has under 15% of its room left.'}
      - alert: LockvaultCellFull
        expr: sum by (site, cell) (lockvault_node_caught_up * (1 - lockvault_node_full)) < 6 and sum by (site, cell) (lockvault_node_full) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: 'Cell {{ $labels.cell }} of {{ $labels.site }} is full, so backups are refused unless another has room.'}
      - alert: LockvaultRehearsalMissed
        expr: max by (site) (lockvault_rehearsal_met) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: 'A rehearsal of a recovery from {{ $labels.site }} has failed, and its plan has not passed since. Run lockvault status.'}
      - alert: LockvaultQuotaRefuses
        expr: max by (source) (lockvault_quota_refused) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: 'Source {{ $labels.source }} is not being backed up: its quota refused its last backup.'}
      - alert: LockvaultNoReport
        expr: absent(lockvault_report_age_seconds < 3 * 3600)
        for: 30m
        labels: {severity: warning}
        annotations: {summary: 'No dashboard gives a recent report, so missed backups and erasure deadlines raise no alert. Run it with --metrics-listen, and scrape that.'}
      - alert: LockvaultBackupsMissed
        expr: max(lockvault_report_silent_sources) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: '{{ $value }} sources missed the last window, and have not backed up since. The dashboard names them.'}
      - alert: LockvaultManyBackupsMissed
        expr: max(lockvault_report_silent_sources / lockvault_report_expected_sources) > 0.25
        for: 15m
        labels: {severity: critical}
        annotations: {summary: '{{ $value | humanizePercentage }} of all sources missed the last window, and have not backed up since.'}
      - alert: LockvaultBackupsNotKnown
        expr: max(lockvault_report_unread) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: 'The report cannot tell whether every job was saved. The dashboard says why.'}
      - alert: LockvaultBackupsUnsound
        # As with missed sources, a job that has caught up raises no alert.
        expr: max by (kind) (lockvault_report_sources{kind=~"damaged|shrunk"} or label_replace(lockvault_report_incomplete_sources, "kind", "incomplete", "", "")) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: '{{ $value }} sources have {{ $labels.kind }} backups. The dashboard names them.'}
      - alert: LockvaultUnusualBackups
        expr: max(lockvault_report_sources{kind="unusual"}) > 0
        labels: {severity: critical}
        annotations: {summary: '{{ $value }} sources have replaced far more than usual, as after ransomware. The dashboard names them.'}
      - alert: LockvaultErasureDeadlineNear
        expr: max(lockvault_report_erasure_requests{state="near"}) > 0
        labels: {severity: warning}
        annotations: {summary: '{{ $value }} erasure requests are due within 7 days.'}
      - alert: LockvaultErasureOverdue
        expr: max(lockvault_report_erasure_requests{state="overdue"}) > 0
        labels: {severity: critical}
        annotations: {summary: '{{ $value }} erasure requests are past their deadline.'}
