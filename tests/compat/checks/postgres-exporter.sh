# postgres_exporter, as Debian ships it, scrapes without an error.
scrape() {
  local address
  address=127.0.0.1:$(spare_port)
  export DATA_SOURCE_NAME="host=$PGHOST port=$PGPORT dbname=$PGDATABASE"
  serve prometheus-postgres-exporter --web.listen-address "$address"
  eventually fetch "http://$address/metrics" --output "$SERVER.out"
  for line in 'pg_up 1' 'pg_exporter_last_scrape_error 0' 'pg_stat_database_xact_commit{.* [1-9].*' \
    'pg_stat_activity_count{.*state="active"} [1-9]' 'pg_locks_count{.*' 'pg_database_size_bytes{.*' 'pg_settings_max_connections{.*'; do
    grep --quiet --line-regexp "$line" "$SERVER.out"
  done
}

on_both scrape
