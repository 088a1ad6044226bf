# Starts a PostgreSQL 15 and a cluster with two coordinators, which last as long as the calling shell.
# Both speak TLS, with one certificate, and the environment has clients verify it.
# PROGRAMS names the folder with our binaries. CLUSTER_PORT and POSTGRES_PORT may choose their ports.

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

  # It reserves its ports for as long as it runs, so nobody takes those of a node that a check has crashed.
  local said part
  exec {said}< <(exec ledgerline local run --dir "$CLUSTER" --coordinators 2 --port "${CLUSTER_PORT:-0}")
  cluster_pid=$!
  grep --quiet '^serving SQL' <&"$said"
  eval "$(ledgerline local env --dir "$CLUSTER" | grep '^export PG')"
  LEDGERLINE_PORTS="$PGPORT $((PGPORT + 1))"
  unset PGPORT PGDATABASE
  export PGUSER=postgres

  as_owner initdb -U postgres -A trust --locale=C.UTF-8 --encoding=UTF8 --no-sync "$postgres" >/dev/null
  for part in crt key; do
    as_owner sh -c 'umask 077; cat >"$0"' "$postgres/server.$part" <"$CLUSTER/secrets/coordinator-1/node.$part"
  done
  # As a subscriber it is a client too, which may read only its own folder.
  as_owner tee "$postgres/root.crt" <"${PGSSLROOTCERT:?}" >/dev/null
  # Binding a port is the only test of it that nobody can overtake. These are below the ephemeral range.
  for POSTGRES_PORT in ${POSTGRES_PORT:-$(shuf -i 20000-29999 -n 10)}; do
    PGSSLROOTCERT=$postgres/root.crt as_owner pg_ctl start -s -w -D "$postgres" -l "$postgres/log" \
      -o "-h $PGHOST -p $POSTGRES_PORT -k '' -c timezone=UTC -c jit=off -c fsync=off -c ssl=on -c wal_level=logical" && return
  done
  return 1
}

stop_servers() {
  kill "$cluster_pid" && wait "$cluster_pid" || true
  as_owner pg_ctl stop -s -m immediate -D "$postgres" || true
  rm -rf "$CLUSTER" "$postgres"
}
