# A PostgreSQL subscribes under load, and its books stay whole while nodes die and a shard splits.
warehouse() { sql --port "$POSTGRES_PORT" "$@"; }
is_true() { [[ $(warehouse -c "SELECT $1") == t ]]; }
books="SELECT (SELECT md5(string_agg(balance::text, ',' ORDER BY id)) FROM accounts), count(*), sum(amount),
  (SELECT array_agg(rates ORDER BY id) FROM rates) FROM transfers"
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
  sql -c 'CREATE TABLE rates (id int PRIMARY KEY, rate numeric, fee numeric)' -c 'CREATE UNIQUE INDEX ON rates ((rate::text))' \
    -c 'INSERT INTO rates VALUES (1, 1.0, 1.5), (2, 1.00, 2)' -c 'CREATE PUBLICATION books FOR TABLE accounts, transfers, rates'
  pg_dump --schema-only --table accounts --table transfers --table rates | warehouse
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
  # These values change, though each stays equal to what it was.
  sql -c 'UPDATE rates SET rate = round(rate, 3 - id)' -c 'ALTER TABLE rates ALTER fee TYPE numeric USING round(fee, 4)' \
    -c 'UPDATE rates SET fee = fee'
  eventually has_caught_up
  warehouse -c 'DROP SUBSCRIPTION books'
  eventually has_no_slot
}

on postgres true
on ledgerline subscribe
