global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [alerts.yml]
scrape_configs:
  - job_name: ledgerline
    # ledgerline status --json | jq '[.nodes[] | {targets: [.http_address], labels: {instance: .name}}]' >nodes.json
    file_sd_configs: [{files: [nodes.json]}]
