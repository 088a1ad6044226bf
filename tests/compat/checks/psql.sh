# psql describes a schema, and copies rows out and in again.
session() {
  sql -f "$ROOT/examples/wallet.sql"
  PGPORT=${PORTS[1]} psql --no-psqlrc --set ON_ERROR_STOP=1 <<'PSQL'
\d
\dt
\di
\d accounts
\d transfers
\l psql
\copy accounts TO 'accounts.csv' (FORMAT csv, HEADER)
\copy (SELECT id + 20, opening, balance FROM accounts) TO 'more.bin' (FORMAT binary)
TRUNCATE accounts CASCADE;
\copy accounts FROM 'accounts.csv' (FORMAT csv, HEADER)
\copy accounts FROM 'more.bin' (FORMAT binary)
\set FETCH_COUNT 7
SELECT * FROM accounts ORDER BY id;
SELECT * FROM transfers \gdesc
PSQL
}

alike_on_both session
