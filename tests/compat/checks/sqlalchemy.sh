# Alembic migrates up and down and finds nothing left to do; SQLAlchemy reflects and queries.
tour() {
  for step in "upgrade 1" "upgrade head" "downgrade 2" "downgrade 1" "downgrade base" "upgrade head"; do
    alembic "${step% *}" "${step#* }"
    PGPORT=${PORTS[1]} python reflect.py
  done
  alembic check
  PGPORT=${PORTS[1]} python bank.py
}

take_example
enter_python
alike_on_both tour
