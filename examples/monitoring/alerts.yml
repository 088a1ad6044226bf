# Alerts for a Ledgerline cluster whose nodes are scraped as the job `ledgerline`.
# docs/operating/monitor.md says what to do about each.
groups:
  - name: ledgerline
    rules:
      - alert: LedgerlineUnavailable
        expr: max(ledgerline_cluster_available) == 0 or absent(ledgerline_cluster_available)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The oracle or a shard does not serve"}

      - alert: LedgerlineNodeDown
        expr: up{job="ledgerline"} == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: LedgerlineNodeNotReady
        expr: ledgerline_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is running, but not ready"}

      - alert: LedgerlineNodeSick
        expr: ledgerline_sick == 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is too slow or too cut off to lead"}

      - alert: LedgerlineDiskFilling
        expr: ledgerline_disk_free_bytes / ledgerline_disk_size_bytes < 0.2
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} is over 80% full"}

      - alert: LedgerlineDiskNearlyFull
        expr: ledgerline_disk_free_bytes / ledgerline_disk_size_bytes < 0.05
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is over 95% full"}

      - alert: LedgerlineWritesStalled
        expr: rate(ledgerline_store_stall_seconds_total{of="writes"}[5m]) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The store of {{ $labels.instance }} cannot keep up with its writes"}

      - alert: LedgerlineCertificateExpiring
        expr: ledgerline_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.file }} of {{ $labels.instance }} expires within 14 days"}

      - alert: LedgerlineFrequentElections
        expr: max by (group) (changes(ledgerline_group_term[15m])) > 5
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.group }} keeps changing its leader"}

      - alert: LedgerlineLongTransaction
        expr: ledgerline_oldest_transaction_seconds > 300
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "A transaction at {{ $labels.instance }} has been open for over five minutes"}

      - alert: LedgerlineSlowTransactions
        expr: histogram_quantile(0.99, sum by (le) (rate(ledgerline_transaction_duration_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The p99 of transactions is over 250 ms"}

      - alert: LedgerlineUnknownOrInternalErrors
        expr: sum by (sqlstate) (increase(ledgerline_errors_total{sqlstate=~"40003|XX.*"}[10m])) > 0
        for: 0s
        labels: {severity: ticket}
        annotations: {summary: "Clients have been given {{ $labels.sqlstate }}"}

      - alert: LedgerlineBackupOld
        expr: max(ledgerline_backup_age_seconds) > 26 * 3600 or absent(ledgerline_backup_age_seconds)
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "No backup covers any of the last 26 hours"}

      - alert: LedgerlineBackupStopped
        expr: max by (backup) (ledgerline_continuous_backup_lag_seconds) > 300
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The continuous {{ $labels.backup }} is over five minutes behind"}

      - alert: LedgerlineFeedBehind
        expr: max by (slot) (ledgerline_feed_lag_seconds) > 600
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The change feed {{ $labels.slot }} is over ten minutes behind"}
