# In Chromium, an operator logs in to one coordinator's console, and ends a blocker that is on the other.
browse() {
  cp "$ROOT/tests/console/requirements.txt" .
  enter_python
  PGPORT=${PORTS[1]} python "$ROOT/tests/console/browse.py" "http://$(http_address coordinator-1)/"
}

on ledgerline browse
