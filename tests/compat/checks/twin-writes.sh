# Random definitions and writes leave the same rows in both, whether or not the table is partitioned.
on_both true
twin --postgres "postgresql://$PGUSER@$PGHOST:$POSTGRES_PORT/twin_writes" \
  --ledgerline "postgresql://$PGUSER@$PGHOST:${LEDGERLINE_PORTS#* }/twin_writes" --writes --queries 1000 --seed 1 --jobs 1
