# A database goes from PostgreSQL to Ledgerline and back, and is the same.
copy_from() { pg_dump --port "$1" --dbname "$2" | sql; }

# The rows of a table come in no particular order.
contents() {
  pg_dump --port "$POSTGRES_PORT" --dbname "$1" --schema-only | grep -v '^\\'
  pg_dump --port "$POSTGRES_PORT" --dbname "$1" --data-only --inserts | grep -v '^\\' | sort
}

fill() {
  sql -f "$ROOT/tests/tools/shop.sql"
  sql -f "$ROOT/tests/tools/rules.sql"
  pgbench --initialize --quiet --foreign-keys
  pgbench --transactions 100
}

on postgres fill
on ledgerline copy_from "$POSTGRES_PORT" pg_dump
CHECK=returned on postgres copy_from "${LEDGERLINE_PORTS#* }" pg_dump
contents pg_dump >sent.sql
contents returned >returned.sql
diff -u sent.sql returned.sql
