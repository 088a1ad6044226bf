# Random queries get the same answers from both.
on_both true
twin --postgres "postgresql://$PGUSER@$PGHOST:$POSTGRES_PORT/twin" \
  --ledgerline "postgresql://$PGUSER@$PGHOST:${LEDGERLINE_PORTS#* }/twin" --queries 2000 --seed 1 --jobs 1
