# Debezium's embedded engine takes a snapshot and follows. It is killed within a transaction, and within its snapshot
# under load, and misses nothing.
start() {
  PGPORT=$1 serve java -cp "target/classes:$(cat classpath)" Mirror >>"$SERVER.events"
}
events() { jq --raw-input 'fromjson?' "$SERVER.events"; }
# What the events leave of the table.
mirrored() {
  events | jq --raw-output 'select(.op) | "\((.after // .before).id) \(.after.balance)"' |
    awk '{ last[$1] = $2 } END { for (id in last) if (last[id] != "null") { n++; sum += last[id] }; print n "|" sum }'
}
agrees() { [[ $(mirrored) == "$(sql -c 'SELECT count(*), sum(balance) FROM accounts')" ]]; }
has_inserts() { grep --quiet '"after":{"id":2000,' "$SERVER.events"; }

follow() {
  rm -f offsets
  sql -c 'CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint, owner text, opened timestamptz DEFAULT now())' \
    -c "INSERT INTO accounts VALUES (1, 100, 'Ann'), (2, 100, 'Bo'), (3, 5, NULL)"
  start "${PORTS[0]}"
  eventually agrees
  sql -c 'UPDATE accounts SET balance = balance - 10 WHERE id = 1; UPDATE accounts SET balance = balance + 10 WHERE id = 2' \
    -c 'DELETE FROM accounts WHERE id = 3'
  eventually agrees
  events | jq --compact-output 'select(.op) | [.op, .before.id, (.after | del(.opened)), .transaction.total_order]' | sort

  sql -c 'INSERT INTO accounts SELECT n, n FROM generate_series(10, 12000) n'
  eventually has_inserts
  kill -KILL "${served:?}"
  wait "$served" || echo >>"$SERVER.events"
  sql -c 'UPDATE accounts SET balance = 0 WHERE id = 10'
  start "${PORTS[1]}"
  eventually agrees
  trap - EXIT
  kill "$served"
  eventually sql -c "SELECT pg_drop_replication_slot('debezium')"
}

has_begun_snapshot() { grep --quiet '"op":"r"' "$SERVER.events"; }
has_begun_stream() { grep --quiet '"op":"c"' "$SERVER.events"; }

# Its slot exists the second time, so it imports no snapshot, and streams from pg_current_wal_lsn().
restart_in_snapshot() {
  rm -f offsets "$SERVER.events" stop
  sql -c 'CREATE TABLE accounts (id bigserial PRIMARY KEY, balance bigint)' -c 'INSERT INTO accounts SELECT -generate_series(1, 60000), 1'
  start "${PORTS[0]}"
  eventually has_begun_snapshot
  kill -KILL "${served:?}"
  wait "$served" || echo >>"$SERVER.events"
  # However far it had got, it now begins anew.
  rm -f offsets
  local end=$((SECONDS + 120))
  until [[ -e stop ]] || ((SECONDS > end)); do
    echo 'INSERT INTO accounts (balance) VALUES (1);'
    sleep 0.003
  done | sql --port "${PORTS[1]}" &
  local payer=$!
  start "${PORTS[0]}"
  eventually has_begun_stream
  touch stop
  wait "$payer"
  eventually agrees
  trap - EXIT
  kill "$served"
  eventually sql -c "SELECT pg_drop_replication_slot('debezium')"
}

take_example
mvn --batch-mode --quiet compile org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath -Dmdep.outputFile=classpath
alike_on_both follow
CHECK=debezium-restart on_both restart_in_snapshot
