# PostgreSQL gives the answers that tests/sql/postgres says it does.
PGPORT=$POSTGRES_PORT env -C "$ROOT" cargo test --workspace --test recorded
