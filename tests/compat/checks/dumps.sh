# Random definitions do the same on both, after changes of schema, and once Ledgerline's dump is loaded into either.
python3 -B "$ROOT/tests/dumps/search.py" --postgres "$POSTGRES_PORT" --ledgerline "${LEDGERLINE_PORTS#* }" \
  --first "${DUMPS_FIRST_SEED:-1}" --seeds "${DUMPS_SEEDS:-12}" --jobs "${DUMPS_JOBS:-1}"
