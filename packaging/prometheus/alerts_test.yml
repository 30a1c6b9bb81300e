# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: six healthy, idle nodes raise nothing
    interval: 1m
    input_series:
      - {series: 'up{job="lockvault"}', values: 1+0x70}
      - {series: 'lockvault_node_caught_up{node="a"}', values: 1+0x70}
      - {series: 'lockvault_node_caught_up{node="b"}', values: 1+0x70}
      - {series: 'lockvault_node_caught_up{node="c"}', values: 1+0x70}
      - {series: 'lockvault_node_caught_up{node="d"}', values: 1+0x70}
      - {series: 'lockvault_node_caught_up{node="e"}', values: 1+0x70}
      - {series: 'lockvault_node_caught_up{node="f"}', values: 1+0x70}
      - {series: lockvault_node_cells, values: 1+0x70}
      - {series: lockvault_node_problems, values: 0+0x70}
      - {series: lockvault_node_leader, values: 1+0x70}
      - {series: lockvault_node_clock_seconds, values: 5+60x70}
      - {series: lockvault_node_free_bytes, values: 16+0x70}
      - {series: lockvault_node_disk_bytes, values: 84+0x70}
      - {series: lockvault_cell_twin_reachable, values: 1+0x70}
      - {series: lockvault_cell_neighbours_unreachable, values: 0+0x70}
      - {series: lockvault_cell_degraded_packs, values: 0+0x70}
      - {series: lockvault_cell_degraded_keys, values: 0+0x70}
      - {series: lockvault_cell_worst_missing_shards, values: 0+0x70}
      - {series: lockvault_cell_lost_packs, values: 0+0x70}
      - {series: lockvault_cell_held_back_backups, values: 0+0x70}
      - {series: lockvault_cell_parked_backups, values: 0+0x70}
      - {series: lockvault_cell_credentials_from_secrets, values: 0+0x70}
      - {series: lockvault_cell_cleanup_age_seconds, values: 90000+60x70}
      - {series: lockvault_cell_cleanup_held_up, values: 0+0x70}
      - {series: lockvault_cell_oldest_dead_byte_age_seconds, values: 99+0x70}
      - {series: lockvault_cell_compaction_deadline_seconds, values: 100+0x70}
      - {series: lockvault_node_full, values: 0+0x70}
      - {series: lockvault_rehearsal_met, values: 1+0x70}
      - {series: lockvault_report_age_seconds, values: 900+0x70}
      - {series: lockvault_report_silent_sources, values: 0+0x70}
      - {series: lockvault_report_expected_sources, values: 100+0x70}
      - {series: 'lockvault_report_sources{kind="retired"}', values: 3+0x70}
      - {series: 'lockvault_report_sources{kind="incomplete"}', values: 0+0x70}
      - {series: 'lockvault_report_sources{kind="unusual"}', values: 0+0x70}
      - {series: 'lockvault_report_erasure_requests{state="open"}', values: 2+0x70}
      - {series: 'lockvault_report_erasure_requests{state="retained"}', values: 2+0x70}
      - {series: 'lockvault_report_erasure_requests{state="near"}', values: 0+0x70}
      - {series: 'lockvault_report_erasure_requests{state="overdue"}', values: 0+0x70}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 70m, exp_samples: []}
  - name: each fault raises its alert, through a change of leader
    interval: 1m
    input_series:
      - {series: 'up{job="lockvault"}', values: 0+0x70}
      - {series: lockvault_node_caught_up, values: 0+0x70}
      - {series: lockvault_node_leader, values: 0+0x70}
      - {series: lockvault_node_clock_seconds, values: -90+60x70}
      - {series: lockvault_node_free_bytes, values: 14+0x70}
      - {series: lockvault_node_disk_bytes, values: 86+0x70}
      - {series: lockvault_cell_twin_reachable, values: 0+0x70}
      - {series: lockvault_cell_neighbours_unreachable, values: 1+0x70}
      - {series: 'lockvault_cell_degraded_packs{node="a"}', values: 0+0x35 stale}
      - {series: 'lockvault_cell_degraded_keys{node="a"}', values: 1+0x35 stale}
      - {series: 'lockvault_cell_degraded_packs{node="b"}', values: _x36 1+0x35}
      - {series: 'lockvault_cell_degraded_keys{node="b"}', values: _x36 0+0x35}
      - {series: lockvault_cell_worst_missing_shards, values: 2+0x70}
      - {series: lockvault_cell_lost_packs, values: 1+0x70}
      - {series: lockvault_cell_held_back_backups, values: 1+0x70}
      - {series: lockvault_cell_parked_backups, values: 1+0x70}
      - {series: lockvault_cell_credentials_from_secrets, values: 1+0x70}
      - {series: lockvault_cell_cleanup_age_seconds, values: 23000+60x70}
      - {series: lockvault_cell_cleanup_held_up, values: 1+0x70}
      - {series: lockvault_cell_oldest_dead_byte_age_seconds, values: 101+0x70}
      - {series: lockvault_cell_compaction_deadline_seconds, values: 100+0x70}
      - {series: lockvault_node_full, values: 1+0x70}
      - {series: lockvault_rehearsal_met, values: 0+0x70}
      - {series: lockvault_report_age_seconds, values: 11000+0x70}
      - {series: lockvault_report_silent_sources, values: 26+0x70}
      - {series: lockvault_report_expected_sources, values: 100+0x70}
      - {series: 'lockvault_report_sources{kind="retired"}', values: 3+0x70}
      - {series: 'lockvault_report_sources{kind="incomplete"}', values: 1+0x70}
      - {series: lockvault_report_incomplete_sources, values: 1+0x70}
      - {series: lockvault_report_unread, values: 1+0x70}
      - {series: 'lockvault_report_sources{kind="unusual"}', values: 1+0x70}
      - {series: 'lockvault_report_erasure_requests{state="open"}', values: 2+0x70}
      - {series: 'lockvault_report_erasure_requests{state="retained"}', values: 2+0x70}
      - {series: 'lockvault_report_erasure_requests{state="near"}', values: 1+0x70}
      - {series: 'lockvault_report_erasure_requests{state="overdue"}', values: 1+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="LockvaultNodeDown"}', value: 1}
          - {labels: '{alertname="LockvaultNodeUnwell"}', value: 1}
          - {labels: '{alertname="LockvaultNoNodeAnswers"}', value: 1}
          - {labels: '{alertname="LockvaultTooFewNodes"}', value: 1}
          - {labels: '{alertname="LockvaultCellWithoutLeader"}', value: 1}
          - {labels: '{alertname="LockvaultOtherSiteUnreachable"}', value: 1}
          - {labels: '{alertname="LockvaultCellsCutApart"}', value: 1}
          - {labels: '{alertname="LockvaultDataDegraded"}', value: 1}
          - {labels: '{alertname="LockvaultNoRedundancyLeft"}', value: 1}
          - {labels: '{alertname="LockvaultDataLost"}', value: 1}
          - {labels: '{alertname="LockvaultBackupHeldBack"}', value: 1}
          - {labels: '{alertname="LockvaultBackupsParked"}', value: 1}
          - {labels: '{alertname="LockvaultSecretsFileUsed"}', value: 1}
          - {labels: '{alertname="LockvaultCleanupStalled"}', value: 1}
          - {labels: '{alertname="LockvaultErasedBytesOverdue"}', value: 1}
          - {labels: '{alertname="LockvaultWrongClock"}', value: 1}
          - {labels: '{alertname="LockvaultDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="LockvaultCellFull"}', value: 1}
          - {labels: '{alertname="LockvaultRehearsalMissed"}', value: 1}
          - {labels: '{alertname="LockvaultNoReport"}', value: 1}
          - {labels: '{alertname="LockvaultBackupsMissed"}', value: 1}
          - {labels: '{alertname="LockvaultManyBackupsMissed"}', value: 1}
          - {labels: '{alertname="LockvaultBackupsUnsound"}', value: 1}
          - {labels: '{alertname="LockvaultBackupsNotKnown"}', value: 1}
          - {labels: '{alertname="LockvaultUnusualBackups"}', value: 1}
          - {labels: '{alertname="LockvaultErasureDeadlineNear"}', value: 1}
          - {labels: '{alertname="LockvaultErasureOverdue"}', value: 1}
  - name: a job that missed the window alerts until it has caught up
    interval: 1m
    input_series:
      - {series: 'lockvault_report_sources{kind="incomplete"}', values: 1+0x40}
      - {series: lockvault_report_incomplete_sources, values: 1+0x20 0+0x20}
    promql_expr_test:
      - expr: count by (kind) (ALERTS{alertname="LockvaultBackupsUnsound", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{kind="incomplete"}', value: 1}]
      - expr: count by (kind) (ALERTS{alertname="LockvaultBackupsUnsound"})
        eval_time: 30m
        exp_samples: []
  - name: a misnamed job is noticed
    interval: 1m
    input_series:
      - {series: 'up{job="other"}', values: 1+0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="LockvaultNotScraped"}', value: 1}]
  - name: a cell with five working nodes, and one whose nodes have all gone, are critical
    interval: 1m
    input_series:
      - {series: 'up{job="lockvault"}', values: 1+0x10}
      - {series: 'lockvault_node_cells{site="east"}', values: 2+0x10}
      - {series: 'lockvault_node_caught_up{site="east",cell="0",node="0"}', values: 1+0x10}
      - {series: 'lockvault_node_caught_up{site="east",cell="0",node="1"}', values: 1+0x10}
      - {series: 'lockvault_node_caught_up{site="east",cell="0",node="2"}', values: 1+0x10}
      - {series: 'lockvault_node_caught_up{site="east",cell="0",node="3"}', values: 1+0x10}
      - {series: 'lockvault_node_caught_up{site="east",cell="0",node="4"}', values: 1+0x10}
      - {series: 'lockvault_node_caught_up{site="east",cell="0",node="5"}', values: 1+0x2 stale}
      - {series: 'lockvault_node_caught_up{site="east",cell="1",node="8"}', values: 1+0x2 stale}
    promql_expr_test:
      - expr: count by (alertname, cell) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="LockvaultTooFewNodes", cell="0"}', value: 1}
          - {labels: '{alertname="LockvaultCellSilent"}', value: 1}
  - name: too few marks stop backups
    interval: 1m
    input_series:
      - {series: 'lockvault_node_marking{cell="0"}', values: 4+0x2 3+0x8}
      - {series: 'lockvault_node_marking{cell="1"}', values: 4+0x10}
      - {series: 'lockvault_cell_marks_needed{cell="0"}', values: 4+0x10}
      - {series: 'lockvault_cell_marks_needed{cell="1"}', values: 4+0x10}
    promql_expr_test:
      - expr: count by (cell) (ALERTS{alertstate="firing", alertname="LockvaultTooFewMarks"})
        eval_time: 10m
        exp_samples:
          - {labels: '{cell="0"}', value: 1}
  - name: a cell in which too few of the working nodes have room is full
    interval: 1m
    input_series:
      - {series: 'up{job="lockvault"}', values: 1+0x10}
      - {series: 'lockvault_node_caught_up{node="0"}', values: 0+0x10}
      - {series: 'lockvault_node_full{node="0"}', values: 0+0x10}
      - {series: 'lockvault_node_caught_up{node="1"}', values: 1+0x10}
      - {series: 'lockvault_node_full{node="1"}', values: 1+0x10}
      - {series: 'lockvault_node_caught_up{node="2"}', values: 1+0x10}
      - {series: 'lockvault_node_full{node="2"}', values: 0+0x10}
      - {series: 'lockvault_node_caught_up{node="3"}', values: 1+0x10}
      - {series: 'lockvault_node_full{node="3"}', values: 0+0x10}
      - {series: 'lockvault_node_caught_up{node="4"}', values: 1+0x10}
      - {series: 'lockvault_node_full{node="4"}', values: 0+0x10}
      - {series: 'lockvault_node_caught_up{node="5"}', values: 1+0x10}
      - {series: 'lockvault_node_full{node="5"}', values: 0+0x10}
      - {series: 'lockvault_node_caught_up{node="6"}', values: 1+0x10}
      - {series: 'lockvault_node_full{node="6"}', values: 0+0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="LockvaultCellFull"}', value: 1}]
  - name: a new cell that waits for its hosts is not critical, and hides no silent one
    interval: 1m
    input_series:
      - {series: 'up{job="lockvault"}', values: 1+0x10}
      - {series: 'lockvault_node_cells{site="east"}', values: 2+0x10}
      - {series: 'lockvault_node_caught_up{site="east",cell="0"}', values: 6+0x10}
      - {series: 'lockvault_node_caught_up{site="east",cell="1"}', values: 6+0x4 stale}
      - {series: 'lockvault_node_caught_up{site="east",cell="2"}', values: 0+0x10}
      - {series: 'lockvault_node_leader{site="east",cell="2"}', values: 0+0x10}
      - {series: 'lockvault_cell_twin_reachable{site="east",cell="2"}', values: 0+0x10}
      - {series: 'lockvault_node_unused{site="east",cell="2"}', values: 1+0x10}
    promql_expr_test:
      - {expr: 'ALERTS{severity="critical"}', eval_time: 4m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="LockvaultCellSilent"}', value: 1}]
  - name: a source that its quota refuses is named once, however many nodes have refused it
    interval: 1m
    input_series:
      - {series: 'lockvault_quota_refused{node="a",source="wal"}', values: 1+0x20}
      - {series: 'lockvault_quota_refused{node="b",source="wal"}', values: 1+0x20}
      - {series: 'lockvault_quota_refused{node="b",source="mended"}', values: 1+0x5 stale}
    alert_rule_test:
      - eval_time: 20m
        alertname: LockvaultQuotaRefuses
        exp_alerts:
          - exp_labels: {severity: warning, source: wal}
            exp_annotations: {summary: 'Source wal is not being backed up: its quota refused its last backup.'}
  - name: a second cluster is critical as soon as one leader has found it
    interval: 1m
    input_series:
      - {series: 'lockvault_node_rival{node="a"}', values: 0+0x4 1+0x5}
      - {series: 'lockvault_node_rival{node="b"}', values: 0+0x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="LockvaultTwoClusters"}', eval_time: 4m, exp_samples: []}
      - expr: count by (severity) (ALERTS{alertstate="firing", alertname="LockvaultTwoClusters"})
        eval_time: 8m
        exp_samples: [{labels: '{severity="critical"}', value: 1}]
