# Starts a PostgreSQL 15 and a cluster with two coordinators, which last as long as the calling shell.
# Both speak TLS, with one certificate, and the environment has clients verify it.
# PROGRAMS names the folder with our binaries.

# Prints a port that nothing listens on, nor on the next. It is below the ephemeral range.
free_port() {
  local port next
  while port=$((20000 + RANDOM % 10000)); do
    for next in 0 1; do (: <"/dev/tcp/127.0.0.1/$((port + next))") 2>/dev/null && continue 2; done
    echo "$port"
    return
  done
}

# PostgreSQL refuses to run as root.
as_owner() {
  if ((EUID == 0)); then (cd / && runuser -u postgres -- "$@"); else "$@"; fi
}

start_servers() {
  unset "${!PG@}"
  export PGBENCH_RANDOM_SEED=1
  export PATH=/usr/lib/postgresql/15/bin:$PROGRAMS:$PATH
  export CLUSTER POSTGRES_PORT LEDGERLINE_PORTS
  CLUSTER=$(mktemp -d)
  postgres=$(as_owner mktemp -d)
  trap stop_servers EXIT

  local port part
  port=$(free_port)
  LEDGERLINE_PORTS="$port $((port + 1))"
  ledgerline local start --dir "$CLUSTER" --coordinators 2 --port "$port" >/dev/null
  eval "$(ledgerline local env --dir "$CLUSTER" | grep '^export PG')"
  unset PGPORT PGDATABASE
  export PGUSER=postgres

  POSTGRES_PORT=$(free_port)
  as_owner initdb -U postgres -A trust --locale=C --encoding=UTF8 --no-sync "$postgres" >/dev/null
  for part in crt key; do
    as_owner sh -c 'umask 077; cat >"$0"' "$postgres/server.$part" <"$CLUSTER/secrets/coordinator-1/node.$part"
  done
  as_owner pg_ctl start -s -w -D "$postgres" -l "$postgres/log" \
    -o "-h $PGHOST -p $POSTGRES_PORT -k '' -c timezone=UTC -c jit=off -c fsync=off -c ssl=on"
}

stop_servers() {
  ledgerline local stop --dir "$CLUSTER" >/dev/null || true
  as_owner pg_ctl stop -s -m immediate -D "$postgres" || true
  rm -rf "$CLUSTER" "$postgres"
}
