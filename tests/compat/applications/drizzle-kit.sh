# Drizzle Kit reads the same schema back from both servers.
pull() {
  sql -f "$ROOT/tests/compat/applications/shop.sql"
  rm -rf pulled
  drizzle-kit pull --dialect postgresql --url "postgresql://$PGHOST:${PORTS[1]}/$PGDATABASE" --out pulled >&2
  # It lists things in whatever order they came.
  sed 's/,$//' pulled/0000_*.sql | sort
}

enter_node drizzle-kit@0.31.11 drizzle-orm@0.45.4 pg@8
alike_on_both pull
