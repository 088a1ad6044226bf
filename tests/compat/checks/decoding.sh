# Slots give the same lines and the same pgoutput messages as PostgreSQL's, and publications are dumped alike.
decode() {
  sql --set ON_ERROR_STOP=0 --set VERBOSITY=sqlstate <"$ROOT/tests/tools/decoding.sql" 2>&1
  sql -c '\dRp+' -c '\d notes'
  pg_dump --schema-only | grep -E 'PUBLICATION|REPLICA'
}

alike_on_both decode
