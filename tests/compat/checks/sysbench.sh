# sysbench prepares, runs and cleans up oltp_read_write, which deletes rows and puts them back.
oltp() {
  sysbench oltp_read_write --db-driver=pgsql --pgsql-host="$PGHOST" --pgsql-port="$PGPORT" \
    --pgsql-user="$PGUSER" --pgsql-db="$PGDATABASE" --tables=2 --table-size=10000 --threads=2 --rand-seed=1 "$@"
}

bench() {
  oltp prepare
  at_each_port oltp --time=0 --events=200 run
  holds '(SELECT count(*) FROM sbtest1) = 10000 AND (SELECT count(*) FROM sbtest2) = 10000'
  oltp cleanup
  holds "to_regclass('sbtest1') IS NULL"
}

on_both bench
