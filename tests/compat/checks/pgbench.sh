# pgbench loads its tables in both ways, and runs each built-in script in each mode.
run() {
  pgbench --no-vacuum --client 3 --transactions 30 "$@" | grep "actually processed: 90/90"
}

adds_up() { holds "(SELECT sum($1balance) FROM pgbench_$2) = (SELECT sum(delta) FROM pgbench_history)"; }

bench() {
  pgbench --initialize --quiet
  holds 'count(*) = 100000 FROM pgbench_accounts'
  # At REPEATABLE READ the one branch is fought over, and pgbench tries again.
  PGOPTIONS='-c default_transaction_isolation=repeatable\ read' at_each_port run --max-tries 1000
  adds_up b branches

  pgbench --initialize --init-steps dtGvpf
  sql -c "ALTER DATABASE $PGDATABASE SET default_transaction_isolation = 'read committed'"
  for mode in simple extended prepared; do at_each_port run --protocol $mode --builtin tpcb-like; done
  adds_up b branches
  adds_up t tellers
  for mode in simple extended prepared; do
    at_each_port run --protocol $mode --builtin simple-update
    at_each_port run --protocol $mode --builtin select-only
  done
  adds_up a accounts
  holds 'count(*) = 6 * 2 * 90 FROM pgbench_history'

  pgbench --transactions 1 # This one vacuums and truncates first.
  holds 'count(*) = 1 FROM pgbench_history'
}

on_both bench
