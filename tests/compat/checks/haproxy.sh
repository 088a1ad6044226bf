# HAProxy, with the example's configuration, spreads clients and leaves out a frozen coordinator, which a TCP check would keep.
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
}

# Whether the next few clients are all served, and by just these.
reaches() {
  local question='SELECT coordinator FROM ledgerline.sessions WHERE pid = pg_backend_pid()'
  [[ $(for _ in 1 2 3; do sql -c "$question" || echo nobody; done | sort -u | xargs) == "$1" ]]
}

on ledgerline balance
