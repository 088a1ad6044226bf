# Prometheus scrapes every node with the example's configuration, and promtool checks the alerts.
cp "$ROOT"/examples/monitoring/*.yml .
nodes 'map({targets: [.http_address], labels: {instance: .name}})' >nodes.json
promtool check config prometheus.yml
promtool test rules alerts-test.yml

rm -rf series
sed -i s/15s/2s/g prometheus.yml
address=127.0.0.1:$(spare_port)
serve prometheus --config.file prometheus.yml --storage.tsdb.path series --web.listen-address "$address"
finds() { fetch "http://$address/api/v1/query" --data-urlencode "query=$1" | jq --exit-status '.data.result[0]'; }

eventually finds 'sum(up) == 8 and sum(ledgerline_ready) == 8'
on ledgerline sql -c 'SELECT 1'
eventually finds 'sum(ledgerline_transactions_total{outcome="commit"}) > 0'
eventually finds 'histogram_quantile(0.5, sum by (le) (ledgerline_statement_duration_seconds_bucket)) > 0'
# An alert on a metric that does not exist would never fire. Those of backups and feeds exist only beside one,
# and the Rust tests look for them.
grep --no-filename --only-matching 'ledgerline_[a-z_]*' alerts.yml "$ROOT/docs/operating/monitor.md" |
  grep --invert-match --extended-regexp 'backup|feed' | sort -u >names
while read -r metric; do eventually finds "$metric"; done <names
