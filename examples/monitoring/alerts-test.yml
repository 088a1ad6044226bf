# promtool test rules alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: one oracle that is cut off does not call the cluster unavailable, but all of them do
    interval: 1m
    input_series:
      - {series: 'ledgerline_cluster_available{instance="a"}', values: 0 0 0 0 0 0}
      - {series: 'ledgerline_cluster_available{instance="b"}', values: 1 1 1 0 0 0}
    alert_rule_test:
      - {eval_time: 2m, alertname: LedgerlineUnavailable, exp_alerts: []}
      - eval_time: 5m
        alertname: LedgerlineUnavailable
        exp_alerts: &unavailable
          - {exp_labels: {severity: page}, exp_annotations: {summary: The oracle or a shard does not serve}}

  - name: so does the silence of all
    alert_rule_test:
      - {eval_time: 2m, alertname: LedgerlineUnavailable, exp_alerts: *unavailable}

  - name: a cluster that has never been backed up is reported
    alert_rule_test:
      - eval_time: 31m
        alertname: LedgerlineBackupOld
        exp_alerts:
          - {exp_labels: {severity: ticket}, exp_annotations: {summary: No backup covers any of the last 26 hours}}

  - name: a continuous backup that has stopped is reported once, though every coordinator tells of it
    interval: 1m
    input_series:
      - {series: 'ledgerline_backup_age_seconds{instance="a"}', values: 0+60x40}
      - {series: 'ledgerline_continuous_backup_lag_seconds{instance="a", backup="backup:1"}', values: 0+60x40}
      - {series: 'ledgerline_continuous_backup_lag_seconds{instance="b", backup="backup:1"}', values: 0+60x40}
    alert_rule_test:
      - {eval_time: 35m, alertname: LedgerlineBackupOld, exp_alerts: []}
      - {eval_time: 4m, alertname: LedgerlineBackupStopped, exp_alerts: []}
      - eval_time: 8m
        alertname: LedgerlineBackupStopped
        exp_alerts:
          - {exp_labels: {severity: page, backup: "backup:1"}, exp_annotations: {summary: "The continuous backup:1 is over five minutes behind"}}
