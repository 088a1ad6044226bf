# The words that checks are written in.

# Runs a command in a new database on one server. PGPORT is its first port, and PORTS are all of them.
on() (
  export SERVER=$1 PGDATABASE=${CHECK//-/_}
  case $SERVER in
    postgres) PORTS=("$POSTGRES_PORT" "$POSTGRES_PORT") ;;
    ledgerline) read -ra PORTS <<<"$LEDGERLINE_PORTS" ;;
  esac
  export PGPORT=${PORTS[0]}
  createdb
  "${@:2}"
)

# What fails on PostgreSQL is a fault of the check.
on_both() {
  on postgres "$@"
  on ledgerline "$@"
}

# The command must also print the same on both.
alike_on_both() {
  on postgres "$@" >postgres.out
  on ledgerline "$@" >ledgerline.out
  [[ -s postgres.out ]]
  diff -u postgres.out ledgerline.out
}

# Runs a command through both coordinators at once.
at_each_port() {
  local port copies=() copy
  for port in "${PORTS[@]}"; do
    PGPORT=$port "$@" &
    copies+=($!)
  done
  for copy in "${copies[@]}"; do wait "$copy"; done
}

sql() { psql --no-psqlrc --quiet --no-align --tuples-only --set ON_ERROR_STOP=1 "$@"; }
holds() { [[ $(sql -c "SELECT $1") == t ]]; }

# Copies the example of the check's name here, so that what is built from it stays out of the tree.
take_example() {
  find . -mindepth 1 -maxdepth 1 ! -name venv -exec rm -rf {} +
  cp -r "$ROOT/examples/$CHECK/." .
}

enter_python() {
  [[ -x venv/bin/pip ]] || python3 -m venv venv
  venv/bin/pip install --quiet --disable-pip-version-check --requirement requirements.txt
  PATH=$PWD/venv/bin:$PATH
}

# Installs these packages here.
enter_node() {
  npm install --prefix . --silent --ignore-scripts --no-audit --save-exact "$@"
  export PATH=$PWD/node_modules/.bin:$PATH NODE_EXTRA_CA_CERTS=$PGSSLROOTCERT
}

crash() {
  kill -KILL "$(grep -oP '"pid":\K\d+' "$CLUSTER/pids/$1")"
  ledgerline local restart --dir "$CLUSTER" "$1"
}

# Runs a wallet program, giving it a URL for each port, and takes connections from it in mid-flight.
survives() {
  local port urls=() login="user=$PGUSER&sslmode=$PGSSLMODE&sslrootcert=$PGSSLROOTCERT"
  for port in "${PORTS[@]}"; do urls+=("postgresql://$PGHOST:$port/$PGDATABASE?$login"); done
  sql -f "$ROOT/examples/wallet.sql"
  "$@" "${urls[@]}" &
  local wallet=$!
  while kill -0 $wallet && holds 'count(*) < 50 FROM transfers'; do sleep 0.05; done
  case $SERVER in
    postgres) sql -c "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
                      WHERE datname = '$PGDATABASE' AND pid <> pg_backend_pid()" ;;
    ledgerline) crash coordinator-2 ;;
  esac
  wait $wallet
  holds 'count(*) >= 50 AND NOT EXISTS (SELECT FROM discrepancies) FROM transfers'
}

# Waits until a command succeeds.
eventually() {
  local deadline=$((SECONDS + 90))
  until "$@"; do
    ((SECONDS < deadline)) || return 1
    sleep 0.2
  done
}

# Runs a server until the calling shell ends.
serve() {
  "$@" &
  served=$!
  trap 'kill "$served"' EXIT
}

spare_port() { python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])'; }
fetch() { curl --silent --fail --noproxy '*' --max-time 30 "$@"; }
nodes() { ledgerline status --dir "$CLUSTER" --json | jq --raw-output ".nodes | $1"; }
http_address() { nodes ".[] | select(.name == \"$1\").http_address"; }
