# Both make the same calls of a counting function, and keep to one choice among tied rows.
on_both true
twin --postgres "postgresql://$PGUSER@$PGHOST:$POSTGRES_PORT/twin_once" \
  --ledgerline "postgresql://$PGUSER@$PGHOST:${LEDGERLINE_PORTS#* }/twin_once" --once --queries 400 --seed 1 --jobs 1
