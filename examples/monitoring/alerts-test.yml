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
