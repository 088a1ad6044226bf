# A PostgreSQL subscribes under load, and its books stay whole while nodes die and a shard splits.
warehouse() { sql --port "$POSTGRES_PORT" "$@"; }
is_true() { [[ $(warehouse -c "SELECT $1") == t ]]; }
books="SELECT (SELECT md5(string_agg(balance::text, ',' ORDER BY id)) FROM accounts), count(*), sum(amount) FROM transfers"
has_caught_up() { [[ $(warehouse -c "$books") == "$(sql -c "$books")" ]]; }
has_no_slot() { holds 'count(*) = 0 FROM pg_replication_slots WHERE database = current_database()'; }

# Audits the copy until it has a transfer that was made after this call.
audit() {
  local made deadline=$((SECONDS + 90))
  made=$(sql -c 'SELECT count(*) FROM transfers')
  until is_true "count(*) > $made FROM transfers"; do
    is_true 'sum(balance) = 1000 * 1000000 FROM accounts'
    ((SECONDS < deadline))
  done
}

subscribe() {
  local both=${PORTS[1]},${PORTS[0]}
  ledgerline workload quillpay load --accounts 1000
  sql -c 'CREATE PUBLICATION books FOR TABLE accounts, transfers'
  pg_dump --schema-only --table accounts --table transfers | warehouse
  serve pgbench --no-vacuum --rate 200 --time 1200 --max-tries 100 --file "$ROOT/tests/tools/transfer.pgbench"
  warehouse -c "CREATE SUBSCRIPTION books CONNECTION
    'host=$PGHOST,$PGHOST port=$both dbname=$PGDATABASE user=$PGUSER password=$PGPASSWORD' PUBLICATION books"
  eventually is_true "bool_and(srsubstate = 'r') FROM pg_subscription_rel"
  audit
  crash coordinator-2
  audit
  ledgerline split --dir "$CLUSTER" 0
  crash data-1
  audit
  trap - EXIT
  kill "${served:?}"
  sql -c 'INSERT INTO transfers SELECT -n, 1, 2, 0 FROM generate_series(1, 100000) n'
  eventually has_caught_up
  warehouse -c 'DROP SUBSCRIPTION books'
  eventually has_no_slot
}

on postgres true
on ledgerline subscribe
