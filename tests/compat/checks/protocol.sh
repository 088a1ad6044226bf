# The stories that we tell of the protocol are true of PostgreSQL, but for those that say they are not.
cd "$ROOT"
PROTOCOL_TWIN=$PGHOST:$POSTGRES_PORT cargo test --workspace --test cluster protocol:: -- --skip unlike_postgres
