# HAProxy, with the example's configuration, spreads clients and leaves out a frozen coordinator, which a TCP check would keep.
# It also leaves out one that answers, but runs for only a tenth of the time.
balance() {
  local port frozen first second
  port=$(spare_port) first=$(http_address coordinator-1) second=$(http_address coordinator-2)
  export LISTEN=127.0.0.1:$port FIRST=$PGHOST:${PORTS[0]} SECOND=$PGHOST:${PORTS[1]}
  export FIRST_HTTP_PORT=${first##*:} SECOND_HTTP_PORT=${second##*:}
  serve /usr/sbin/haproxy -db -n 100 -f "$ROOT/examples/monitoring/haproxy.cfg"
  export PGPORT=$port PGCONNECT_TIMEOUT=3

  eventually reaches 'coordinator-1 coordinator-2'
  frozen=$(jq .pid "$CLUSTER/pids/coordinator-2")
  kill -STOP "$frozen"
  eventually reaches coordinator-1 || { kill -CONT "$frozen" && false; }
  kill -CONT "$frozen"
  eventually reaches 'coordinator-1 coordinator-2'

  starve "$frozen" &
  local starver=$! status=0
  eventually is_slow "$second" && eventually reaches coordinator-1 || status=1
  kill "$starver"
  wait "$starver" || true
  kill -CONT "$frozen"
  return "$status"
}

starve() {
  for _ in $(seq 120); do
    kill -STOP "$1" && sleep 0.45
    kill -CONT "$1" && sleep 0.05
  done
}

is_slow() {
  [[ $(curl --silent --max-time 5 "http://$1/readyz") == *"much slower"* ]]
}

# Whether the next few clients are all served, and by just these.
reaches() {
  local question='SELECT coordinator FROM ledgerline.sessions WHERE pid = pg_backend_pid()'
  [[ $(for _ in 1 2 3; do sql -c "$question" || echo nobody; done | sort -u | xargs) == "$1" ]]
}

on ledgerline balance
